# A hung or slow archive, a silent region or one SlowDown failed rewinds

**Found by** a model's review of the design at scale, and model-run tests.

**Cause.** Folder calls ignored their deadlines, regions were asked in turn, and S3 requests were not retried.

**Fix.** Calls are abandoned at their deadline, regions are raced, and S3 is retried.

**Cost.** None known; not measured.

**Test.** `TestAReadIsServedFromElsewhereWithinTwoSeconds`, `TestHungCallsEndAtTheirDeadlineAndOnlySoManyAreLeftWaiting`, `TestSlowDownIsRetried`.
