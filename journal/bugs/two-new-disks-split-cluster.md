# Two new disks split the cluster for good, if the third store had been replaced or moved

**Found by** a model-run test of the operator's tools.

**How it showed.** The two empty stores started on the files that they were installed with, and never fetched the one in force. `recover` had them vote by those. An added channel stayed paused,
and `apply` said that the newest file was in force while both refused it.

**Cause.** That of [recover-goes-by-first-file](recover-goes-by-first-file.md). Their files did not name the healthy store's address, and a node asked packagers only while it heard no store.
`apply` took one store that follows a file for proof that two have accepted it.

**Fix.** They fetch the file from a packager, and `recover` refuses a store that has another plan. `apply` fails if stores at two sites refuse the file and follow a plan of their own.

**Cost.** If their files name no packager that still runs either, the operator must give them the newest. `recover` says so.

**Test.** [The control log](../plan-in-the-log.md) has since replaced this mechanism. The same fault is tried there by `TestRecoveryStartsFromTheSurvivorWhereverItIsOrdered`.
