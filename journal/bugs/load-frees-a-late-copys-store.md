# `load` let a store be stopped that had a late copy which the archives lacked

**Found by** a model's reading, while it looked at [a drain's effect on archiving](drained-store-delays-archiving.md). It was not tried on real processes.

**Cause.** `load` counted only published segments. A drained store with the only late copy of a gap showed no channels, which is the sign to stop it.

**Fix.** A store shows a channel for as long as it has such a copy.

**Cost.** That drain waits for the archives, even if another store has the copy too.

**Test.** `TestADrainedStoreShowsAChannelWhileItHasALateCopyOfIt`
