# A drained site's pictures air if the others' uploads begin over a segment late (open)

**Found by** the test of [the fix for slow sites](drained-site-beats-a-slow-one.md).

**Cause.** Such a site says that its encoder is not delivering. Promise 5 would allow half a segment more.

**Not fixed.** A longer wait alone changed nothing. The site's status would have to tell a late encoder from a dead one, and that field also says whose time is the source's.

**Test.** `TestASiteWhoseUploadsQueueStillComesBeforeADrainedOne` is marked for 2.6 s. It fails for any shorter delay, and if a slot is lost.
