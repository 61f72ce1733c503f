# A packager without its mount recorded into the bare folder, and stores freed media on its word

**Found by** a model-run test of freeing and expiry, on real processes.

**How it showed.** With the mount back, those segments did not play, and `status` had said OK throughout. The packager also refilled the mount point, which can fill the disk beneath.

**Cause.** An empty folder was always taken for a wiped archive. Stores believed whichever of a region's archives spoke last.

**Fix.** A packager notes in its data folder which mount point the archive lay under, and claims no empty folder while that is gone. Nor does it while one of the next two packagers of its region finds an archive.
If two packagers find different archives all the same, neither counts, and `status` names them.

**What failed.** We first meant the older of two archives to win. That is wrong for a host that missed a move, and the newer is wrong for one that started first without its mount.

**Cost.** Each packager asks two others four times a span. While an archive is moved host by host, the hosts that have moved wait for the rest.

**Test.** `TestAPackagerDoesNotRecordInABareFolderWhileAnotherFindsTheArchive`, `TestNeitherOfARegionsTwoArchivesCountsUntilItsPackagersAgree` and `TestAFolderThatHasLostItsMountIsNotRefilled`
