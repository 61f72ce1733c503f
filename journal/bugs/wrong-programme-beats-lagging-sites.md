# A site with another programme aired while the other two lagged

**Found by** `test/inputs` on busy processors. Its story `other-programme` aired the wrong site's sound while the good sites' was many seconds late. A test of three stores then showed it from a lag of 3.5 s.

**Causes.**

1. A copy that was known to be of another programme waited for better ones no longer than any suspect copy.
2. A slot's comparison was closed after two segments. With the others later than that, a site never learnt that it had another programme.

**Fix.** Such a copy waits for as long as another site states that its encoder lags or has stalled, and has not said "no copy", up to 3 minutes. No encoder of the channel's programme is then on time, which is when the promises let publishing wait.
Evidence that comes after its comparison was closed still counts towards the programme.

**Not chosen.** A gap on time. It is final, and the good copies are on their way.

**Cost.** Live is as late as the first good site. A site that goes wrong while the others lag airs for three segments and that lag.

**Tests.** `TestASiteWithAnotherProgrammeDoesNotAirBecauseTheOthersLag` and `TestAnotherProgrammeIsFoundOutThoughTheOthersLagAlready`. `TestAnotherProgrammeHoldsNothingUpIfTheOthersHaveNoInput` bounds the wait.
