# Damaged copies of the plan in every archive kept the control log down

**Found by** a model-run test of restarts, on real processes.

**How it showed.** After all members had restarted, the plan could not change. `control status` said only that they were waiting for a packager, though the packagers ran.

**Cause.** Members [wait for an archive's word](unmarked-restore-runs-the-old-plan.md). A packager answered a damaged image with an error, and replaces an image only from a running log.

**Fix.** The packager logs the damage, and answers with the newest whole image, or with none. If no archive can be read at all, the members still wait, and now name `lockstep recover --only-control`, which rebuilds the log from their own disks.

**Cost.** An unmarked restore goes unnoticed if the only images that would have shown it are damaged. Nothing could be recovered from those.

**Tests.** `TestADamagedImageDoesNotKeepTheLogDown` and `TestMembersThatCanHearNoArchiveNameARecoveryThatWorks`
