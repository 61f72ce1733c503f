# A refilled archive reported that it was whole before it had its holds

**Found by** a model-run test that played an operator. Two archives were replaced one after the other, each time on `status` OK. Three of four held ranges were
lost.

**Cause.** The refill skipped all that was past the retention, and left holds to a patrol that takes one each span.

**Fix.** The refill copies them before it moves on. A silent region holds it back.

**Cost.** With holds and a region down, a wiped archive counts only after that region's return or `confirm --history`.

**Test.** `TestARefillIsNotDoneUntilItHasTheHolds`.
