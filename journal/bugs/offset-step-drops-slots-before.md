# A new offset that puts a feed forward by over 2 s turns the slots before it into gaps (open)

**Found by** a model-run test of encoders and feeds: a step of 3 s costs one slot, and one of 6 s two.

**Cause.** The clock goes by the new offset as soon as that reaches its slot. The earlier ffmpeg is ended by that clock, before its own input has got there.

**Tried.** A run went on until the feed had reached its end by its own offset, and was started again if it ended sooner. That saved the slots. But such a step is also the cure for a jump back,
and there the old run owed slots that it would reach only much later. A model-run test found live stalled for 13 s after a jump of 15 s, against 1 s; by the code it could be two minutes. That is worse, and it was undone.

**Left to try.** Keeping the old run only if the feed's timestamps have not jumped under its offset.

**Tests.** `TestAStepOfTheOffsetCostsNoSlotBeforeIt` and `TestALossBeforeAForwardStepCostsOnlyItsOwnSlot` are marked. `TestAStepThatCuresAJumpBackEndsTheOldOffsetsRun` guards against the stall.
