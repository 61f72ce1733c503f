# A packager answered 410 for what another region kept under notice

**Found by** a model's reading of [an earlier fix](shorter-retention-skips-notice.md), and shown by tests. The first case was also shown on real processes.
A model-run test of the operator's tools found the second too, in two runs of two: after a backup was copied in to one region, another listed segments that answered 410.

**How it showed.**

- A packager started while the region under notice was down.
- A restore brought a longer retention back to another region. A packager that had learnt of it would have listed deleted recordings from memory.
- A dropped hold had lapsed in this region, and not yet in another.

**Cause.** A packager kept the other regions' records only in memory, went by the cluster file for one that was silent, and stopped reading one that agreed with the file. It ignored their holds.

**Fix.** It reads them again every minute, and notes them in its own archive. A silent region's last word comes from that note, or from the cluster's first file while that is in use. With neither, the region may keep anything.
Rows in memory are dropped when a region turns out to keep more than the file asks. Holds count wherever they are recorded.

**Cost.** Three small reads of each region a minute, and one more note for each. While a region that this one has no note of is down, what has expired answers 503.
A restored notice reaches the other regions up to a minute after its own.

**Since then.** [The catalog](../archive-catalog.md) has replaced the notes and marks named here, and the tests show the same fault under it.

**Test.** `TestAPackagerThatStartsWhileARegionIsAwayCallsNothingGoneThatItMayKeep`, `TestARegionThatHasNeverAnsweredKeepsItsNotice`,
`TestALongerRetentionOrAHoldElsewhereListsNothingFromMemory`, `TestNoRegionCallsGoneWhatAnotherHoldsUnderNotice`.
