# Deleting a channel cancelled its takedown's erasure, or its hold's notice

**Found by** a model-run test of the archive.

**Cause.** The guard read only the plan's holds.

**Fix.** It reads the catalog's, and asks each region what it has erased.

**Cost.** Such a deletion waits for every region.

**Test.** `TestADeletionWaitsForAHoldsNoticeAndForEveryRegionsErasure`.
