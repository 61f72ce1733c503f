# The third store, back on an empty folder, took a recovered cluster to an old file, and recordings were deleted

**Found by** a model-run test of the fix of [recover-goes-by-first-file](recover-goes-by-first-file.md), which caused it.

**How it showed.** A packager missed the last `apply`. Two stores lost their disks and were recovered on the newest file. When the third returned empty, with the file that it was installed with,
every store went to the packager's file. An added channel answered 404, and the packager deleted recordings that the newest file keeps.

**Cause.** Recovered stores have edition 1, so the third weighed the packager's file only against its own copy. It took the packager's higher number, and the others fetched the file from it.
Its stale copy had the same plan, which passed for a second witness, so the file was confirmed.

**Fix.** At its start and later, a store takes no packager's file against stores that were recovered on another, or that share a first file with another plan which the packager never had.
If no other store reports, a file that replaces its own is only the packager's word, whatever its plan, and confirms nothing.

**Cost.** A store asks the other stores once more before it takes a packager's file. Stores that all start empty on stale copies stay unconfirmed until `recover` or `apply`, even if only tuning has changed.
A third store that starts while the others are out of reach [needed another fix](old-file-outranks-recovery.md).

**Test.** [The control log](../plan-in-the-log.md) has since replaced this mechanism. The same fault is tried there by `TestStoresThatLostTheirDisksTakeNoOldPlan`.
