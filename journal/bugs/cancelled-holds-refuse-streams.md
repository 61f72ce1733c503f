# Cancelled blocking reloads took the places of new HTTP/2 requests

**Found by** a model-run test of viewers. After 150 held requests were cancelled, 50 of the next 150 were refused.

**Cause.** A cancelled request stayed among the 250 streams until its hold ended, so that resets could not pile up without bound.

**Fix.** The packager lets go of a cancelled request within 50 ms. Until then it counts towards a limit of its own, which is 250 too.
A first fix only raised the limit to 1,000, and loosened the test of the bound. That test is back as it was.

**Cost.** Such requests are counted and logged with the status 499.

**Tests.** `TestResetStreamsTakeNoPlaceOfOpenOnes`, `TestResetStreamsCountUntilTheyAreAnswered`, `TestWhoeverHoldsAStreamHearsThatItIsReset` and `TestACancelledReloadIsNotHeldForItsSlot`
