# A restore into a place that has been claimed anew cuts a notice short (open)

**Found by** a model-run test of the archive: in four runs of four with a shorter retention, and one of one with a dropped hold.

**How it shows.** A notice is running when the archive's disk is lost, and a packager claims the empty place. A backup is copied in without `_archive/`, as the manual says.
Within 5 s the packager deletes what was restored, and `status` no longer warns. The backup still has it. Change the file back before restoring.

**Cause.** A packager applies [what it remembers](restore-undoes-notice.md) only to the claim that it came from, and then overwrites it. The new claim starts with the file's retention in force, and no holds.

**Tried.** No fix has been built. What is remembered would have to carry over to the region's next claim, without undoing a `confirm --retention` there.

**Test.** `TestARestoreIntoAPlaceClaimedAnewDoesNotTakeAwayANotice`.
