# `apply` from a stale copy put a node's old address or folder back unnoticed

The model that wrote the check for stale copies reasoned it out, and a later model-run test showed it on real processes.

**Cause.** Hosts may have files that differ in addresses and folders, so the check left those out: a copy that has others need not be stale.

**Fix.** The file in force lists the digests of the last 1,000 that it has replaced. If the copy is one of those, addresses and folders are compared too.

**Cost.** A list in the kept file, and a count in a report. A stale copy that has itself been edited still passes for a host's own.

**Test.** [The control log](../plan-in-the-log.md) has since replaced this mechanism. The same fault is tried there by `TestTwoFilesFromOneCopyConflictOnlyOnOneKey` and `TestAHostKeepsItsOwnWayToANodeUntilThatIsMerelyOld`.
