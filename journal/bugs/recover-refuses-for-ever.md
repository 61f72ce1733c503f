# `recover` refused for ever if the surviving store had missed the last `apply`

**Found by** a model-run test of the fix of [recover-goes-by-first-file](recover-goes-by-first-file.md), which caused it.

**How it showed.** One store was down during a change. The other two then lost their disks, or one did and the other was gone. `recover` refused, following its advice changed nothing, and every channel stayed off air.

**Cause.** Stores asked packagers only while they knew of no change at all. The empty store took the survivor's older file and stayed on it, while `recover` went by the packagers' newer one.
Its advice named only the stores that forgot, so the survivor handed its file to them again.

**Fix.** A store notes that it started with nothing kept, until an operator gives it a file. Until then it asks the packagers whenever a node shows a higher edition, and takes a file that has replaced its own.
The survivor fetches it from that store. A refusal names every store in reach whose file is in doubt.

**Not chosen.** Letting every store that is behind fetch from a packager: one packager could then change a healthy cluster's file.

**Cost.** One more field in `cluster-file.json`.

**Test.** [The control log](../plan-in-the-log.md) has since replaced this mechanism. The same fault is tried there by `TestStoresThatLostTheirDisksTakeNoOldPlan`.
