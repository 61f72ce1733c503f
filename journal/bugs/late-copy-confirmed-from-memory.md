# An outside encoder got 200 for a late copy that was on no disk

**Found by** a model's reading of the journal. A full store kept the copy in memory, or dropped it, and answered 200. So did any store for a copy that was past a `retention` shorter than `max_source_skew`. A copy in memory was also dropped once `retention` had passed.

**Cause.** An outside encoder that gets 503 may go on trying, and send nothing live. So the store did not refuse it.

**Fix.** It gets 400 with the reason, which asks for no second try, and the request's later slots are still taken. A copy in memory stays until some disk has room.

**What no store can do.** A loan exists only while the disk takes no such write, so it cannot outlast the process. No loan is ever confirmed, and its encoder and `status` are told.

**Cost.** Up to 256 MiB stay in use for as long as all three disks are full.

**A second reading,** by a model that did not write the argument, agrees. It needs no second run, since nothing that was confirmed is lost.

**Tests.** `TestNoLateCopyIsConfirmedThatIsOnNoDisk`, `TestAStoreOnTheLastOfItsRoomLendsItsLateCopy` and `TestALateCopyThatNoDiskTakesWaitsForTheArchivesBeyondTheRetention`
