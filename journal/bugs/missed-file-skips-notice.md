# A store that had missed a cluster file did not wait for a region's notice

**Found by** a model-run test of [an earlier fix](new-store-skips-notice.md): in two runs of three with an intact disk, and two of two with an old one.

**How it showed.** A store is down while a region's retention is made longer, the region goes down, and the retention is shortened again. The store returns and moves its floor over the region's backlog.
When the region returned, its archive had a hole of 4 to 32 s that no other archive could fill.

**Cause.** Only a store with no terms allowed for files that it had not seen. This one had terms, from before the longer retention, and packagers go by the highest floor of any store.

**Fix.** A store saves the number of the last file that its terms have followed. If the next is more than one later, it takes each region to keep the longest until that reports.

**Cost.** One more field in a store's record of archives. If a region is down, and fewer than two others keep a day or more, such a store frees nothing until the region returns or leaves the file.
A number that was given to a file that never came into force looks like a missed file. A store that is upgraded while it misses a file has no number to compare.

**Test.** `TestANewStoreWaitsForARegionThatIsDownOnlyWhileItsNoticeRuns`.
