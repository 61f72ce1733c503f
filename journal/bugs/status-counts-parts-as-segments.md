# `status` called a low-latency channel late at three parts

**Found by** a model-run test, in 10 of 10 calls with a lag of 2.1 s.

**Cause.** It compared a count of slots with three segments.

**Fix.** It counts segments, at no cost.

**Test.** `TestAChannelWithPartsIsLateOnlyPastThreeSegments`.
