# Stores that were restored without `--restored` ran the old plan

**Found by** a model-run test of restores and rebuilds.

**How it showed.** The stores were restored from snapshots and started without the flag, and no node in reach remembered a later revision. The members elected a leader, and confirmed bookings and changes since the snapshots were gone.

**Cause.** Such a disk looks like that of a cluster which was only stopped. The archives had a newer image, but members did not read those.

**Fix.** When every member in reach has just started, each asks the witnesses how far their archives' images go, and waits until one has answered. If an image has more than any member, they say so and wait for `recover`, which rebuilds from it.

**Not chosen.** Waiting for every archive, since one lost region would then keep the log down after a power cut. Nor does a member take the image by itself: the stores' votes are old too, and only `recover` deals with those.

**Cost.** After all members have stopped, the plan cannot change until some witness runs and can read its archive, or an admin runs `recover`. Publishing does not wait. If every archive that answers is as old as the disks, [nothing can tell](forgotten-change-leaves-no-trace.md).

**Tests.** `TestMembersThatAreRestoredUnmarkedServeNoOldState`, `TestStoresThatAreRestoredUnmarkedWaitForARecoveryFromTheArchive` and `TestMembersThatWereOnlyStoppedNeedOneArchiveAndOneThatRestartsNeedsNone`
