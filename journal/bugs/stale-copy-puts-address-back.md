# `apply` from a stale copy puts a node's old address or folder back unnoticed (open)

The model that wrote the check for stale copies reasoned it out. It was not shown on real processes.

**Cause.** Hosts may have files that differ in addresses and folders, so the check leaves those out: a copy that has others need not be stale.

**Fix.** None. The cluster would have to remember the texts of its earlier files, to tell one of those from a host's own.

**Cost.** None.

**Test.** `TestAChangeFromAStaleCopyDoesNotPutAnAddressBack`
