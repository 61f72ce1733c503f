# While a region was down, a store that was new or had missed a cluster file freed only after both its peers

**Found by** a model-run test of the archive, in two runs of two each way. It is the cost of [two](new-store-skips-notice.md) [fixes](missed-file-skips-notice.md); `794e05a` frees.

**How it shows.** Three regions keep 12 h, and one is down. A store is replaced, or is down over two files that only add holds. Its floor stood still for the 30 s watched, while its peers' went on.
`status` names only the region. No disk was run until full. It ends when the region reports or leaves the file, and does not happen if two other regions keep a day or more.

**Cause.** Such a store cannot know which retention the absent region has in force, so it assumes the longest. Its peers know, but were not asked.

**First fix.** Such a store freed what both its peers had let go. That freed nothing while a peer was down or unsure too, as in a new group.

**Fix.** Every report now carries every region's terms from [the catalog](../archive-catalog.md), so a store assumes nothing, and the first fix is gone. See [freeing by reports](../freeing-by-reports.md).

**Test.** `TestANewStoreWaitsForARegionThatIsDownOnlyWhileItsNoticeRuns`.
