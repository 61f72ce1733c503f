# A full disk left a saved segment in one archive

**Found by** a review of the promises. The manual admitted it as a limit.

**Cause.** With one of two regions down, the last step of a disk under pressure gave up a copy on one archive's word, and the floor then followed that archive.

**Fix.** The step, the floor that followed it and the message between stores are gone. The last step now needs one archive and another store's promise. After
that the store refuses uploads. `status`, `/healthz` and the alert `LockstepDiskAwaitsArchives` name the late region and the way out. The simulator's excuse for
one archive is gone too.

**Cost.** Availability. With one of two regions down, live now stops when the disks are full, until the region returns or the operator takes it out of the
cluster file.

**Test.** `TestFullStoresGoOnWithOneArchiveOnlyOnceTheOtherRegionLeavesTheFile`, `TestAFullStoreNamesTheRegionThatItWaitsFor`, and on real processes
`TestFullStoresKeepWhatOnlyOneOfTwoRegionsHolds`.
