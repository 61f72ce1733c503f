# After jumps in quick succession, a site could place new timestamps by the anchor before

**Found by** a model's sweep of `test/anchorsim`, in 3 storms of about 700. One site's pictures were up to 2 s from the others', under the same anchor, so no ranking told them apart.

**Cause.** The site misjudged its delay by about the size of the jump, so the old anchor seemed to fit.

**Fix.** A time base that began after an anchor was decided is not placed by a near fit alone. It needs [the same pictures](sites-duel-over-anchors.md) as a site with that anchor, or a site that stays placed for 2.5 s.

**Cost.** A site that missed a jump waits for that before it encodes what it has kept.

**Test.** `TestAnAnchorFromBeforeAJumpDoesNotFitByChance`.

## A second form

A change to the stores' timing gave that test's seed another course, in which it failed. The source jumped twice, 1.8 s apart, and the second jump went back by about as much. So both time bases began at the same timestamp.
A store that had just restarted misjudged the channel's time by 0.8 s. The first anchor then missed by 0.93 s, and a miss of up to 1 s was accepted if the two began alike.

The least jump is 1 s, so a miss of over half that may be nearer to another time base. Such a site now needs the same evidence as one whose time base began elsewhere.
One of 400 storms failed before this change, and none after it. A store that misjudges the time by more than the jump, less half a second, can still be misled.
A second reading adds that a site with no peer for 5 s, or whose anchor may have been moved, still takes a loose fit. A site that must wait for evidence is placed up to 5 s later.
