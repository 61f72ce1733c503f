# A loss in the primary just after its return was a gap, though the backup was whole

**Found by** a model-run test of clients and connectors. The same loss 9 s later was filled.

**Cause.** An input kept its past only while it stood by or filled. One that had just been on air had no keyframe from before the broken slot.

**Fix.** [Every input keeps its past](change-within-a-long-gop.md).

**Test.** `TestTheBackupFillsALossJustAfterThePrimarysReturn`
