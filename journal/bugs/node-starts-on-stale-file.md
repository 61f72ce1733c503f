# Once every store had been replaced, a restarted encoder never found the cluster

A model-run test of the operator's tools found it. All its slots were gaps.

**Cause.** Encoders keep no file, `apply` does not rewrite theirs, and nodes asked only their own stores.

**Fix.** A node that hears none of its stores asks packagers and other stores for the file in force.

**Cost.** Its own file must still name one node that runs.

**Test.** [The control log](../plan-in-the-log.md) has since replaced this mechanism. The same fault is tried there by `TestANodeWhoseFileNamesNoLivingStoreFindsTheCluster`.
