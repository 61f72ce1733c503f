# Before a forward step of the offset, an ffmpeg that ended was not started again

**Found by** a model-run test of feeds. Before a step of 12 s, each site lost 100 ms in another slot, and four slots were gaps.

**Cause.** New runs were started only for the newest offset that the feed had reached. By a forward step's offset it is there early, while the old one still has slots to make.

**Fix.** Runs are started for every offset that has slots left. The clock goes by the newest, as before.

**Cost.** An encoder that starts just after a forward step runs a second ffmpeg for up to the length of the step.

**Test.** `TestALossBeforeAForwardStepCostsOnlyItsOwnSlot` fails without the fix. On real processes the tester's case no longer has those gaps.
