# A long hole in a push's pictures passed for a jump

**Found by** a push that left out 76 pictures at 30 a second. Its encoded track also lacked 108 that came after them. A copied track lost two segments to a hole of 71.

**Cause.** The gateway holds the last pictures before a hole until the next comes. They arrive late, and then the timestamps step by the hole in no time.
That passed for a jump if it was over a second, so the runs ended, and the next started at a keyframe.

**Fix.** In a feed that conceals, a step forward that only makes up for the lateness before it is no jump. Flushing the gateway at a silence was rejected, since the sender's encoder and the demuxer hold pictures too.

In one more run those two pushes lost nothing, nor did one with a hole of 41. Holes of 121 gave viewers one gap each, since their first segment could be finished only after the hole, as a late copy.
One copied track then also lacked the second picture after the hole, which is not traced.

**Tests.** `TestALongHoleCostsAConcealingFeedNoOtherPicture` and `TestAShortJumpOfAConcealingFeedIsNoHole`.
