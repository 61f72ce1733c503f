# Stores that were restored from snapshots took the control log back

**Found by** a model-run test of restores and rebuilds.

**How it showed.** A recording answered 404, held objects were deleted, and a revoked user changed the plan. Packagers overwrote the archives' newer copies, and `recover --image` exited 0.

**Cause.** `--restored` never reached the member, so three old members elected a leader. Nothing compared an archive's image with the log that replaced it.

**Fix.** A restored member's folder is marked until it has caught up with a leader. If most members are marked or empty, they wait for `recover`, which reads the archives.
For an operator who forgets the flag, a packager compares each stored image with the log before it writes. One that has more is set aside and handed in as a fork: its holds, takedowns and revocations are kept, the alarm is raised, and deleting stops. `recover --image` does the same on a log that works. Members also [ask the archives before they start](unmarked-restore-runs-the-old-plan.md).

**Not chosen.** Trusting the witnesses here. Packagers may be restored from the same snapshots, and have no flag to say so.

**Cost.** Two restored stores always need the log rebuilt, where it used to go on if the third had everything. They needed `recover` for their votes already. A packager reads the last image before it writes the next.

**Tests.** `TestRestoredMembersWaitForARecovery`, `TestOneRestoredMemberCatchesUpAndIsThenLikeAnyOther` and `TestAnArchivesNewerImageOutlivesALogThatHasGoneBack`.
