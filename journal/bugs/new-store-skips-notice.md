# A store that had not seen the earlier cluster files did not wait for a region's notice

**Found by** a model's reading of [an earlier fix](shorter-retention-skips-notice.md), and shown by tests and on real processes.

**How it showed.** One region alone keeps for ever, and is down. A file shortens its retention. A store that was emptied then moved its floor over the region's backlog.
In tests so did a store with no other channel to go by, and any store if the file also renamed the region or removed the channel.

**Cause.** A store that had no term for a region took the cluster file's retention for the one in force.

**Fix.** It takes the longest, until the region reports. The file still serves if it is the cluster's first, and a channel that begins at this store still takes the term of the others.
An empty store does not know its file's number at first, so it saves that its terms are provisional, and begins them again once it knows. A region that is new to the file takes the term of one that has left.
A removed channel keeps its term until the region's word on the other channels lowers it.

**Not chosen.** Always waiting for a region's first report would fill the disks of a new cluster that starts without one region. Asking the other stores does not help a new group.

**Cost.** One more field in a store's record of archives. If a region is down, and fewer than two others keep a day or more, a store that is new or emptied or is handed a channel frees nothing of it
until the region returns or leaves the file.

**Test.** `TestANewStoreWaitsForARegionThatIsDownOnlyWhileItsNoticeRuns`, `TestOneReportUnderNewerTermsOverrulesTheRest`, `TestARemovedChannelGoesByItsLastReports`.
