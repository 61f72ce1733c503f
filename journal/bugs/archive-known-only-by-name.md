# One archive under two names counted twice, and two clusters could share one

**Found by** a model-run test that played an operator. Stores freed on one copy, also after a region's rename, and URLs answered with another cluster's bytes.

**Cause.** An archive was known by its region's name alone.

**Fix.** It holds a claim with its cluster, region and a random id, which is read before each report. See [archive-proof](../archive-proof.md).

**Cost.** One more object, and about one GET for four spans.

**Test.** `TestOnePlaceUnderTwoNamesCountsOnce`, `TestAnotherClustersArchiveIsNeitherWrittenNorServed`, `TestARenamedRegionKeepsItsArchiveAndItsID`.
