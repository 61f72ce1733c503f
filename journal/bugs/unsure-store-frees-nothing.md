# While a region is down, a store that is new or has missed a cluster file frees nothing (open)

**Found by** a model-run test of the archive, in two runs of two each way. It is the cost of [two](new-store-skips-notice.md) [fixes](missed-file-skips-notice.md); `794e05a` frees.

**How it shows.** Three regions keep 12 h, and one is down. A store is replaced, or is down over two files that only add holds. Its floor stood still for the 30 s watched, while its peers' went on.
`status` names only the region. No disk was run until full. It ends when the region reports or leaves the file, and does not happen if two other regions keep a day or more.

**Cause.** Such a store cannot know which retention the absent region has in force, so it assumes the longest. Its peers know, but are not asked.

**Not chosen.** This was reasoned, and not built. The peers could tell their terms, with the number of the last file that those have followed. That needs a new message, and a mistake in it would free a region's backlog during a notice, which is worse.

**Cost.** None.

**Test.** `TestAStoreThatHasMissedAFileFreesWhatItsPeersDoWhileARegionIsDown`.
