# A region that was cut off from the stores recorded at half of real time

**Found by** a model-run test of rewinds. It took 20 s to copy each span of 10 s from another region.

**Cause.** Each track first waited 10 s for the stores.

**Fix.** Other regions are asked first if the stores have not told of the span, or have just failed on it.

**Cost.** None known; not measured.

**Test.** `TestARegionThatTheStoresLeaveWaitingKeepsUpFromAnother`.
