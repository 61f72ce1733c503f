# A removed channel could not be put back if the disks were replaced in turn while an archive was out of reach

**Found by** a model-run test of the fix for [lost-archive-still-counted](lost-archive-still-counted.md), which brought it in. The channel's playlists answered 503 until `recover` was run, as in
[put-back-after-disks-replaced](put-back-after-disks-replaced.md). No media was lost.

**Cause.** Stores tell a refilled peer where a removed channel ended only if the archives hold all of it. They asked that of the count that they free by, which leaves out an archive in doubt.

**Fix.** The telling goes by what was reported, in doubt or not. Freeing still waits.

**Not built.** Telling again when the doubt ends: by then no store may be left that knows the end.

**Cost.** None: a refilled store frees nothing on this word, since it has nothing.

**Test.** `TestStoresNeedNoRecoveryForAnArchivedChannelAfterEveryDiskWasReplaced` fails without the fix. On real processes the channel was put back whole in 2 of 2 runs.
