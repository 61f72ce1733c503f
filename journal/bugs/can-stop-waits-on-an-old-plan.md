# `status --can-stop --wait` went by the plan that it had started with

**Found by** a model-run test of upgrades. It let a site be stopped that a match booked meanwhile needed, and waited in vain for a booking that had been cancelled.

**Cause.** It read the plan once.

**Fix.** It reads it for each try.

**Cost.** One more call to a member every half second of the wait.

**Test.** `TestAWaitToStopASiteFollowsThePlan`
