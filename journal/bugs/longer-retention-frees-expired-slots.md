# After a longer retention, stores freed slots that the archives had already deleted

**Found by** a model-run test of the archive. The region that keeps for ever was down, and the other two recorded and expired what the stores held for it.
Their retention was then lengthened, and 32 of 57 listed segments were lost.

**Cause.** "I hold all below this slot" is true only under the retention by which the archive deleted. The store weighed it by the retention in its own file now.
A running packager also never looked again at what it had expired.

**Fix.** A report names its retention, and counts for that or for the shortest that the store's file has had since. A packager that is given another retention
starts its duty afresh: it checks all above the floor, and records again what the stores still have. `store/archives.go` states the invariant.

**Wrong guess.** Sending the mark of expiry. An archive goes on deleting after its last report, so the mark is stale just when the region is out of reach.
The stores would also have waited for a mark that never goes down.

**Cost.** One more number in `Archived`. After a change of retention a region reads back what the stores have, as after a restart, and counts for nothing until then.
Not measured. Reports on a channel that has left the cluster file are still weighed by the file alone, since nobody repeats them. A channel now leaves the plan [only once no store need keep any of it](archived-before-it-is-recorded.md).

**Tests.** `TestStoresFreeOnlyWhatStaysInTwoPlacesForAsLongAsTheFileWants`, `TestUnderALongerRetentionAnArchiveGetsBackWhatItExpiredBeforeItVouchesForIt`.
