# A new offset that put a feed forward by over 2 s turned the slots before it into gaps

**Found by** a model-run test of encoders and feeds: a step of 3 s cost one slot, and one of 6 s two.

**Cause.** The clock goes by the new offset as soon as that reaches its slot. The earlier ffmpeg was ended by that clock, before its own input had got there.

**Fix.** A run is ended, or taken for stuck, by how far the feed has got under the run's own offset.

**Cost.** The slots before the step come at their old pace, so the channel is back on time only when they have: later by the size of the step.

**Test.** `TestAStepOfTheOffsetCostsNoSlotBeforeIt`.
