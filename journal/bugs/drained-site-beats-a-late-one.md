# A drained site's pictures aired if the others' uploads began over a segment late

**Found by** the test of [the fix for slow sites](drained-site-beats-a-slow-one.md).

**Causes.** Such a site said only that its encoder was not delivering, as a dead one's does. And if its copies always came after the decision, the stores never learnt that the encoders differ, and used no route.

**Fix.** A status has a new hint, `KeepsUp`: the encoder has begun every slot whose last deadline has passed. Such a site stays the sender until one more route can just be tried, which is 4.25 s after a slot of 2 s.
A drained site no longer counts as one of the two whose copies may match. `1de96a6f` ignores the hint, and chooses as it did.

**What failed.** A longer wait alone changed nothing. Waiting the whole 4.75 s left the next route too little time. A site whose whole input is 5 s late keeps up by its own clock, so its peers also compare that with theirs.

**Cost.** During a drain, live is as late as the late site. If only one other site is fed, its bytes cross even though the encoders match.

**Tests.** `TestASiteWhoseUploadsQueueStillComesBeforeADrainedOne` and `TestADrainedSiteAirsOnlyIfTheOtherIsTooLateForLive`.
