# One site's black, silent feed went on air beside two good ones

**Found by** a model-run trial as a new user. One channel published 28 s of black in 32 s, and `status` said OK.

**Cause.** A copy was judged only by whether it had every frame. The route's sender was published whatever it showed.

**Fix.** Encoders state evidence of their input, and stores [publish the best copy](../best-copy.md). `status` names the site.

**Tests.** `TestTheBestCopyGoesOnAir`, `TestNothingBlankAirsWhileASlowSiteHasTheProgramme`, and the simulator's `checkBest`.
