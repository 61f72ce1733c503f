# After jumps that come quicker than their anchors, two sites can make one slot of different pictures (open)

**Found by** `test/anchorsim`, in 5 of 50 storms. A storm has some 40 jumps in two minutes, while stores restart, a link is always cut, and the others lose 30% and take up to 400 ms.
It has not shown with one jump at a time.

**How it shows.** Two sites have copies of a slot whose pictures are up to 1.5 s apart. One is published, as ever. But tracks are decided apart, so a slot's sound could come from the one and its pictures from the other.

**Cause.** An anchor starts in the past, at the jump, so that the frames which were kept can be used. It starts after all that the sites are known to have placed by the anchor before.
A site that is out of touch, or that learns the earlier anchor while the later is being decided, places more.

**Not fixed.** A copy should name the offset that made it, so that stores can rank it last if the slot's anchor is another. That would also cover a site that is cut off while drift is corrected.

**Test.** `TestBallotsHoldInAStorm` is marked.
