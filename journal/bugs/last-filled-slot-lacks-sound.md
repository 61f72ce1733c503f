# The last slot that the backup filled could have no sound

**Found by** a model-run test of feeds on real processes. The primary's next keyframe came just after that slot's start.

**Cause.** Sound is whole from 80 ms before its keyframe. So the primary made the slot's sound, which did not go with the backup's pictures.

**Fix.** During a fill, the returning input's sound starts with the first slot of its pictures.

**Cost.** None.

**Test.** `TestAFilledSlotKeepsItsSoundWhereverThePrimaryReturns`.
