# After two lost disks, `recover` put the cluster back on the file that it was installed with

**Found by** a model-run test of the operator's tools.

**How it showed.** `apply` had added a channel and distrusted a site. Two stores then lost their disks while the third was down. `recover` and `status` dropped the operator's newer file and
exited 0. The added channel answered 503, the distrusted site's pictures were published, and `apply` of the newest file was refused as too late.

**Cause.** Each started on its own copy, which `apply` does not rewrite, and the two confirmed each other. A packager's higher edition only raised the next file's number, since
stores that are rebuilt may have a file that the packager missed. Commands asked only stores.

**Fix.** The list of replaced files tells the two cases apart. A store that started empty takes a packager's file if that lists its own, or is its own, at its start or when a node shows it a higher edition.
Commands ask the packagers when a node is ahead of the stores. Where that proves nothing, as with an edited copy, a snapshot, or packagers that forgot too, `recover` refuses unless the stores' plan
is the one in force, and the operator's file or a store that remembers has it too. `status` names a store that has another plan than a node with a higher edition.

**Not chosen.** Taking any higher edition: a rebuild would go back to the file of a packager that was down. Letting every store fetch from packagers: one packager could then change any cluster's file.

**Cost.** An empty store's start can wait 3 s more for packagers. A store that started empty trusts one packager for its file, as it does one store, until an operator gives it one. If no store remembers, `recover` needs the operator's copy to have the stores' plan.
If an earlier file was applied again byte for byte, and every packager in reach missed that, rebuilt stores tell it from a stale copy only by [when it was written](recovered-stores-go-back-to-undone-file.md). If the operator's copy is as old as the stores', and no packager in reach lists either as replaced,
`recover` cannot tell that from a rebuild, and goes ahead.

**Test.** `TestEachTroubleIsNamed`. [The control log](../plan-in-the-log.md) has since replaced this mechanism. The same fault is tried there by `TestStoresThatLostTheirDisksTakeNoOldPlan` and `TestCommandsGoByThePlanWithOrWithoutAQuorum`.
