# A copied track skips segments after many quick reconnects (open)

**Found by** the fix of [a quick reconnect](quick-reconnect-loses-pictures.md), which took it for a limit. A model's second reading showed that it could be avoided.

**Cause.** A copied push's first keyframe must start a segment, or none of its segments can be copied. So a sender that leaves and returns within one segment fills more of the channel's time than has passed.
That time was never won back, and beyond two segments the correction of drift skipped one. In the test the third quick reconnect cost 50 pictures, though the sender was away for 20 s before each.

**Fix.** While the channel is ahead of the clocks, its time [stands still when nobody sends](../joining-time-bases.md#winning-the-time-back).

**Other forms** that are fixed too:

- A slower reconnect took the nearest start of a segment, so those added up by chance. It now takes the one on the side of the clocks.
- A sender whose timestamps ran on through over 5 s of absence, and whose keyframes had moved, lost the segment in which it returned. That is now encoded.

**What is left.** A sender that is back within the segment in which it left puts the channel [ahead](../staying-ahead.md). Beyond 30 s, with no longer absence between, that costs a segment. Its pictures need more segments than the time has, and only encoding them all would avoid that.

**Tests.** `TestALongAbsenceWinsBackTheTimeThatACopiedReconnectTook`, `TestCopiedReconnectsThatAreNotQuickDoNotAddUp` and `TestTimeIsWonBackOnlyFromSlotsThatNoStoreHasGivenUp`. `TestACopiedSenderThatKeepsReconnectingLosesNoPicture` has eight in a row.

`TestACopiedSenderThatIsAlwaysBackAtOnceLosesNoPicture` is marked. Its 24 in a row cost 250 of 4,220 pictures.
