# Stores that had lost their disks went back to an undone file, and recordings were deleted by it

**Found by** a model-run test of the fix of [recover-goes-by-first-file](recover-goes-by-first-file.md), which caused it.

**How it showed.** A packager was down when a shorter retention was undone, byte for byte. Two stores then lost their disks and were recovered on the newest file. When the packager returned,
they took its file and confirmed it, and it deleted its recordings. If it returned before `recover`, that refused.

**Cause.** The packager's file lists the newest as replaced, so an undo looked like a stale copy, even after `recover`. And the stores' word for a file that they had from a packager was only that packager's own.

**Fix.** `recover` tells each store that its file stands, and it then keeps its own. Before that, a store stays on a copy that was written after the packager's file was given, and so does a command.
A plan that stores have only from a packager confirms nothing to other nodes, until an operator or a store that has it from elsewhere agrees.

**Cost.** One more request, and two more fields in reports and in `cluster-file.json`. If stores and operator all have the same stale file, and it is newly written or no packager is in reach, `recover` goes ahead and the stores stay on it.
`status` names them. If the stores' copies of an undone file are old and the packager is back first, `recover` refuses until they are copied anew, as it advises.

**Test.** [The control log](../plan-in-the-log.md) has since replaced this mechanism. The same fault is tried there by `TestStoresThatLostTheirDisksTakeNoOldPlan`.
