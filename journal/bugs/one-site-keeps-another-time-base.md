# One site with another programme stayed on air against two that had their own encodings of the right one

**Found by** a model-run test of [the fix for a duel over anchors](own-encodings-duel-over-anchors.md), which caused it. The two sites' feeds were 1.6 s apart, and they made nothing.

**Cause.** That fix refused their anchor, expecting each to be placed on trust. A site is placed so only if it is within the longest delay of the anchor, and these were hours from it.

**Fix.** The refusal applies only if both sites are that near.

**Cost.** None was measured.

**Test.** `TestTwoSitesWithTheirOwnEncodingsOutvoteAnotherTimeBase`. On real processes the right programme then aired from the third slot, and the duel did not return.
