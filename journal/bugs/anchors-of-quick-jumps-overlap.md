# After jumps that come quicker than their anchors, two sites can make one slot of different pictures

**Found by** `test/anchorsim`, in 5 of 50 storms. A storm has some 40 jumps in two minutes, while stores restart, a link is always cut, and the others lose 30% and take up to 400 ms.
It has not shown with one jump at a time.

**How it shows.** Two sites have copies of a slot whose pictures are up to 1.5 s apart. One is published, as ever. But tracks are decided apart, so a slot's sound could come from the one and its pictures from the other.

**Cause.** An anchor starts in the past, at the jump, so that the frames which were kept can be used. It starts after all that the sites are known to have placed by the anchor before.
A site that is out of touch, or that learns the earlier anchor while the later is being decided, places more.

**Fix.** A copy's evidence names its anchor, by series and first slot. Of two copies from one input, the one by the later anchor ranks first on every track, even against two that agree.
That also covers a site that is cut off while drift is corrected. A store which knows that the best copy so far is superseded waits up to a segment for the other sites.

Copies are compared with each other, and not with the store's own anchor for the slot. A store that had missed the decision would otherwise rank them the other way round.

A superseded copy can still be chosen on a track for which no other comes in time. It is [never published](../provenance.md) beside the later anchor's.

**Tests.** `TestBallotsHoldInAStorm` ranks every pair of copies that differ. `TestTheLatestAnchorWins` and `TestTwoSupersededCopiesAwaitTheThird` have the rules.
