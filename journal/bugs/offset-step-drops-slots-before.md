# A new offset that put a feed forward by over 2 s turned the slots before it into gaps

**Found by** a model-run test of encoders and feeds: a step of 3 s cost one slot, and one of 6 s two.

**Cause.** The clock went by the new offset as soon as that reached its slot. The earlier ffmpeg was ended by that clock, before its own input had got there.

**Fix.** The old offset tells the source's time until it has made its last slot, while the new one's run works ahead. The encoder remembers the furthest that the source's time has been.
An old offset that is over 2 s behind that is going over slots which stores may have decided, and gives way at once. That covers a jump back, a feed that stood still, and an encoder
that started after either, since its time starts at its host's.

**What failed.** The first fix kept the old run whatever the feed had done. But such a step is also the cure for a jump back, and there the old run owed slots that it would reach only much later.
A model-run test found live stalled for 13 s after a jump of 15 s, and it was undone. Asking only whether the timestamps had jumped would miss an encoder that restarted since.

**Cost.** Live reaches the host's time later, by the size of the step. An encoder that starts within that long of the step leaves the old offset's last slots to the other sites.

**Tests.** `TestAStepOfTheOffsetCostsNoSlotBeforeIt`, `TestALossBeforeAForwardStepCostsOnlyItsOwnSlot` and `TestTheSourcesTimeStepsOnlyOnceTheSlotsBeforeTheStepAreMade`.
`TestAStepThatCuresAJumpBackEndsTheOldOffsetsRun` and `TestNoStepWaitsForAnOffsetThatGoesOverOldGround` guard against the stall. On real processes, steps of 1 to 12 s left no gap,
and after jumps of 15 and 30 s the step's slot was listed 1.1 to 1.2 s after its end, also with an encoder restarted before or after the step.
