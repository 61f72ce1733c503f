# A restore into a place that had been claimed anew cut a notice short

**Found by** a model-run test of the archive: in four runs of four with a shorter retention, and one of one with a dropped hold.

**How it showed.** A notice is running when the archive's disk is lost, and a packager claims the empty place. A backup is copied in without `_archive/`, as the manual says.
Within 5 s the packager deletes what was restored, and `status` no longer warns. The backup still has it.

**Cause.** A packager applied [what it remembers](restore-undoes-notice.md) only to the claim that it came from, and then overwrote it. The new claim started with the file's retention in force, and no holds.

**Fix.** Until somebody has written a note under a new claim of the same place, the packager adds the holds and longer retentions that it remembers, and writes them there. A shorter retention's day starts again.
A `confirm --retention` under the new claim stands.

**Ideas that were dropped.** Carrying them to any new claim failed `TestMovingAnArchiveWhileRunningLeavesTheOldOneAlone`: an archive that moves starts with the file's retention.
Treating the new claim as the old one would also carry over short retentions and old due dates, and so could delete sooner than the new claim does.

A restore to another place, and notes that a packager with no memory wrote first, were [mended later](notice-lost-with-archive.md), by the first of those ideas.

**Cost.** One more field in the packager's `terms.json`. A place that is emptied and given a shorter retention goes by the old one for a day, or until `confirm --retention`.

**Test.** `TestARestoreIntoAPlaceClaimedAnewDoesNotTakeAwayANotice`.
