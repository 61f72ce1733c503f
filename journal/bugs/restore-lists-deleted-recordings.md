# After a backup was copied in, a running packager listed recordings that were deleted

**Found by** a model-run test of the archive. A range was read, and then deleted under a shorter retention. After an older backup was copied in, its playlist answered 200 and listed segments that answered 410.
It came with [the canary](archive-rolled-back-under-packager.md).

**Cause.** The packager starts afresh and takes the backup's longer retention, which no longer keeps viewers from the rows and manifests in the origin's memory. Only a change of the cluster file dropped those.

**Fix.** The archive counts the times that it drops what it knows, whatever the reason. The origin serves rows and manifests only under the count at which it read them.

**An idea that was dropped.** The origin could drop them when the oldest slot kept goes back. But it asks for that slot only when a viewer comes, so it may never have seen it go forward.

**Cost.** After a packager starts afresh, the ranges that viewers ask for are read and rendered again.

**Since then.** [The catalog](../archive-catalog.md) has replaced the notes and marks named here, and the tests show the same fault under it.

**Test.** `TestWhatExpiredIsNotListedFromMemoryOnceTheCatalogWouldKeepIt`, `TestARestoreBeginsANewEra`. The case on real processes answered 410 in one run with the fix.
