# Changing `external` on a channel gave its listed slates other bytes

**Found by** a model-run test of the operator's tools, by an edit and by putting a removed channel back.

**Cause.** The key chooses the slate, the names that an MPD may use and a line of the master playlist. No check of a change looked at it.

**Fix.** The key is fixed once a channel has started, and it is put back with the same.

**Wrong guess.** That real encoders could follow the stand-in, since the first init segment would keep the slate. A second test showed that a differing stand-in's does not, and an unfed track has none.

**Cost.** One more change is refused.

**Test.** `TestAChannelThatHasStartedKeepsItsKindOfEncoder`.
