# When every encoder had lagged, the last to catch up lost the slots that it alone had

**Found by** a model-run test of [the fix for lagging encoders](lagging-encoders-pass-for-punctual.md). All three ffmpegs were stopped for 10 s, while two sites' inputs dropped out for 5 s. The third's copies became gaps in 7 of 7 episodes.

**Cause.** The two owed less, and caught up first. They were then on time at once, and the slots were long past their last deadline.

**Fix.** An encoder counts as lagging for two segments after it last began an overdue upload, even if it has caught up. The first form went by what it had owed, and so also put gaps off after slow disks, which a test forbids.

**Cost.** Live may wait that much longer for a third site that lags. One that needs more time is given up, since two encoders are then on time.

**Test.** `TestTheLastSiteToCatchUpLosesNoSlotThatItAloneHas`.
