# `recover` took a survivor's hearsay for memory, and recordings were deleted

**Found by** a model-run test of the fix of [recovered-stores-go-back-to-undone-file](recovered-stores-go-back-to-undone-file.md).

**How it showed.** A packager missed the undo of a shorter retention, and the one surviving store missed both files. The stores took the packager's file. `recover` preferred that to the operator's newest and vouched for it, and the packager deleted its recordings.

**Cause.** Any store that needed no recovery counted as one that remembers, even if it had its file only from a packager.

**Fix.** Such a store does not count, so `recover` refuses unless the operator's file has the plan too.

**Cost.** If the packager is right and the operator's copy is old, the operator must replace that first.

**Test.** [The control log](../plan-in-the-log.md) has since replaced this mechanism. The same fault is tried there by `TestStoresThatLostTheirDisksTakeNoOldPlan`.
