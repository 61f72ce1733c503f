# After a move by the manual, a channel with real encoders was all gaps

A model-run fault test of the first release found it.

**Cause.** The encoders went on sending to the old store.

**Fix.** The old store passes their uploads on.

**Cost.** Not measured.

**Test.** `TestSlotsThatHaveMovedArePassedOnUnchanged`, `TestAStreamGoesOnWhileItsChannelMovesToAnotherStore`
