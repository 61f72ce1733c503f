# Taking `external` off a channel gave its listed slates other bytes

**Found by** a model-run test of the operator's tools, by an edit and by putting a removed channel back.

**Cause.** The key chooses the slate, the names that an MPD may use and a line of the master playlist. No check of a change looked at it.

**Fix.** A channel that has started as external stays so, and is put back so. Real encoders may still follow the stand-in: the track's first init segment then keeps its slate.

**Cost.** One more change is refused.

**Test.** `TestAChannelThatRealEncodersHaveFedStaysExternal`.
