# A snapshot that was mounted after an empty moment cut a notice short

**Found by** a model-run test of the operator's tools: in two runs of two with a dropped hold, and one of one with a shorter retention.

**How it showed.** A snapshot is taken, and a hold is added and later dropped. During its notice the volume is swapped for the snapshot, and the packager claims the mount point while that is empty.
A second after the snapshot is mounted, the held recordings are deleted from it. [Another fix](notice-lost-with-archive.md) cured that, unless `archive confirm --retention` had ever been run before the snapshot. A model-run test of that fix found this too.

**Cause.** The snapshot came as a new archive, since the packager remembered only the empty place's claim. Any confirmation in a new archive's notes overruled that memory, however old it was.
Unit tests showed two more ways: a notice that had run out in the snapshot stood for a later one, and a second backup could outrank the snapshot's low revision.

**Fix.** A confirmation leaves a stamp, which packagers carry from archive to archive. Only a stamp that is new to a packager overrules it. Revisions are carried too, and every notice starts again under another claim.

**Not chosen.** Remembering each earlier claim would not help a packager that joined after it. Carrying only the revisions would let a stale packager's counting pass for an operator's word.

**Cost.** One more field in `_archive/terms.json` and in what is remembered of it. A dropped hold, like a shorter retention, waits a whole day again after a new claim.
A confirmation by an older program has no stamp, so a packager that had not yet seen that archive keeps the notice.

**Since then.** [The catalog](../archive-catalog.md) has replaced the notes and marks named here, and the tests show the same fault under it.

**Test.** `TestASnapshotThatFollowsAnEmptyMountDoesNotTakeAwayANotice`, `TestANoticeThatRanOutBeforeASnapshotEndsNoLaterOne`, `TestARestoreDoesNotTakeAwayANotice`.
