# A change of address was refused for a quorum that it would not have cost

**Found by** a run of the whole test suite, in which `TestANodeWhoseFileNamesNoLivingStoreFindsTheCluster` failed once.

**Cause.** The check that most members answer took their addresses from the node's own copy of the plan, which trails the log. Just after a change it could dial the address that the change had replaced.

**Fix.** It passes over an address that the log has among a store's former ones. It costs nothing.

**Test.** `TestAMemberIsSoughtWhereTheLogHasItThoughTheNodesPlanTrails`
