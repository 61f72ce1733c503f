# In HLS, the pictures after a splice share a segment with the next slot (open)

**Found by** the model that built outputs that split, from their design, and shown by a second. Other outputs, and the MPDs of these, are not affected.

**Cause.** A playlist has one segment for each slot, so what follows a splice joins the next slot, under one map and one key. That has three costs.

- Without parts, those pictures are listed with the next slot. If that is a gap while a site is silent, they are 3.4 segments old, and promise 5 allows three.
- If keys rotate just there, the new period's first slot is served under the key before. A blackout, delay or takedown of that slot still holds.
- If the next slot has a format that cannot play under the map, it joins the slot after it instead. If the format changes again there, the slate replaces that slot, and is flagged.

**Why it is open.** Each needs one more segment, and so [a count of cuts](../cutting-at-splices.md#numbering-in-hls) that all windows agree on.
A new key could be treated as a new format is. That was not built, since it gives the third cost to more slots, and lists segments of as little as one frame.

**Test.** `TestThePicturesAfterASpliceAreListedWithinThreeSegments`, `TestAKeyOpensNoSlotPastItsRotation` and `TestASlateInTheSecondSlotAfterASpliceIsFlagged` are marked.
