# In HLS, the pictures after a splice share a segment with the next slot (open)

**Found by** the model that built outputs that split, from their design, and shown by a second. Other outputs, and the MPDs of these, are not affected.

**Cause.** A playlist has one segment for each slot, so what follows a splice joins the next slot, under one map and one key. If that slot has another format or key, it joins the slot after it instead. That has two costs.

- Without parts, those pictures are listed with the next slot. If that is a gap while a site is silent, they are 3.4 segments old, and promise 5 allows three. A slot that joins the one after it waits in the same way.
- If both slots after a splice bring another format or key, the slate replaces the second, and is flagged.

**Why it is open.** Each needs one more segment, and so [a count of cuts](../cutting-at-splices.md#numbering-in-hls) that all windows agree on. Outcomes would have to record that, which is a new format.
Passing the join on once more would only move the second cost to three changes in a row, and shorten every live playlist by a segment.

**What is fixed.** A key used to open one slot past its rotation, if that came just after a splice. A new key now counts as a new format does, and no name for HLS has a slot's media under another slot's key.
The price is that a rotation can be one of the two changes above. Slots that `9b6c3242` published [keep its ways](break-keeps-its-first-key.md).

**Test.** `TestThePicturesAfterASpliceAreListedWithinThreeSegments` and `TestASlateInTheSecondSlotAfterASpliceIsFlagged` are marked. `TestAKeyOpensNoSlotPastItsRotation` and `TestATailBeforeARotationIsASegmentByItself` fail without the fix.
