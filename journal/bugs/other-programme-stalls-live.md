# A stalled encoder held live up if another site had just had another programme

**Found by** a model-run test of [the fix for lagging sites](wrong-programme-beats-lagging-sites.md), which caused it. One encoder was stopped for 20 s, and live stopped for as long, though a healthy site had every slot.

**Cause.** A site goes on saying for a few slots that it has another programme. Its copy then ranks level with a healthy site's equal one, and the wait looked at only one of the two.

**Fix.** Stores wait for a lagging encoder only if the best copies so far are all of another programme. At first [any copy counted](fill-lets-another-programme-air.md).

**Cost.** None.

**Test.** `TestASiteThatIsBackOnTheProgrammeHoldsNothingUpForAStalledOne`, which fails without the fix.
