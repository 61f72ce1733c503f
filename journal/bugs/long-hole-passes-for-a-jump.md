# A long hole in a push's pictures passes for a jump (open)

**Found by** a push that left out 76 pictures at 30 a second. Its encoded track also lacked 108 that came after them, and a copied one lost two segments. A hole of 26 cost nothing.

**Cause.** This is inferred, and reproduced on a fake clock. The last pictures before a hole are held on their way until the next comes. They arrive late, and then the timestamps step by the hole in no time.
That passes for a jump if it is over a second, so the runs end, and the next start at a keyframe.

**Not fixed.** A step that only brings a feed back to its usual delay is no jump. `timeBase.jumps` and `stamp.jumpsTo` would both have to know that.

**Test.** `TestALongHoleCostsAConcealingFeedNoPictureAfterIt`.
