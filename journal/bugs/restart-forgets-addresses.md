# A node that starts while DNS is down reaches no other node by name (open)

**Found by** a model, as what [a fix for dead name servers](../where-libraries-differ.md#name-servers) left. It was not run on real processes.

**Cause.** A node goes by a name's last addresses while no server answers, but keeps them only in memory.

**Not tried.** Saving them in the node's data folder.

**Test.** `TestANameKeepsItsLastAddressThroughARestart` is marked.
