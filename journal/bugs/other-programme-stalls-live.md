# A stalled encoder held live up if another site had just had another programme

**Found by** a model-run test of [the fix for lagging sites](wrong-programme-beats-lagging-sites.md), which caused it. One encoder was stopped for 20 s, and live stopped for as long, though a healthy site had every slot.

**Cause.** A site goes on saying for a few slots that it has another programme. Its copy then ranks level with a healthy site's equal one, and the wait looked at only one of the two.

**Fix.** Stores wait for a lagging encoder only if every copy so far is of another programme.

**Cost.** None.

**Test.** `TestASiteThatIsBackOnTheProgrammeHoldsNothingUpForAStalledOne`, which fails without the fix.
