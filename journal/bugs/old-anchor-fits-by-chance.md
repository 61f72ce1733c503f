# After jumps in quick succession, a site could place new timestamps by the anchor before

**Found by** a model's sweep of `test/anchorsim`, in 3 storms of about 700. One site's pictures were up to 2 s from the others', under the same anchor, so no ranking told them apart.

**Cause.** The site misjudged its delay by about the size of the jump, so the old anchor seemed to fit.

**Fix.** A time base that began after an anchor was decided is not placed by a near fit alone. It needs [the same pictures](sites-duel-over-anchors.md) as a site with that anchor, or a site that stays placed for 2.5 s.

**Cost.** A site that missed a jump waits for that before it encodes what it has kept.

**Test.** `TestAnAnchorFromBeforeAJumpDoesNotFitByChance`.
