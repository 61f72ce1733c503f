# On a long link, a gap's ballot was outbid just before its vote came

**Found by** the simulator, in seed 2007400039944. Two sites were 250 ms apart, with 2 s segments, and gave up on a third that was in a crash loop. The gap was listed just too late.

**Cause.** A site starts its own ballot for a gap once the slot has stood still for a quarter of the usual wait, which was 250 ms. That counted from its own promise, and no vote can follow a promise in less than a round trip.
So it outbid a leader that was well, and the gap took two ballots.

**Fix.** A site that has promised a leader with which it is in touch waits at least two round trips. That is the best one measured, so a queue does not stretch it.

**What failed.** The first form added a round trip to every such wait, also on short links that need none. That gave two pinned seeds of recoveries another course, in which [a file was freed late](../seen-and-not-traced.md).

**Cost.** On a long link, a leader that is in touch and does not vote is replaced up to a round trip later. One that has gone is replaced at once, as before.

**Test.** `TestAPromiseForAGapHasTimeToReachItsLeaderAndBeAnswered`.
