# While a region is down, a store that is new or has missed a cluster file frees only after both its peers (open)

**Found by** a model-run test of the archive, in two runs of two each way. It is the cost of [two](new-store-skips-notice.md) [fixes](missed-file-skips-notice.md); `794e05a` frees.

**How it shows.** Three regions keep 12 h, and one is down. A store is replaced, or is down over two files that only add holds. Before the fix below, its floor stood still for the 30 s watched, while its peers' went on.
`status` names only the region. No disk was run until full. It ends when the region reports or leaves the file, and does not happen if two other regions keep a day or more.

**Cause.** Such a store cannot know which retention the absent region has in force, so it assumes the longest. Its peers know, but were not asked.

**What is fixed.** A store whose terms hold it back asks its peers what they have let go, as one with no seat does, and takes their floor. It frees a copy that lies below the floor, if both peers have let it go and its own reports satisfy the cluster file.
One of the two has accepted each file that came into force, and no region records from below the highest floor.
On real processes, in one run each way, its floor now kept up with theirs, and a region under notice still got all its backlog.

**What is left.** It frees nothing more while a peer is down or is unsure too, as in a new group. It keeps an ended channel's last windows, which the floor never passes, and under pressure it counts on no archive above the floor.

**Not chosen.** These were reasoned, and not built. The peers could tell their terms, with the number of the last file that those have followed. That needs a new message, and a mistake in it would free a region's backlog during a notice, which is worse.
One peer's word would do for more cases, but that peer may be the one that is behind on the file.

**Cost.** During a notice or such an outage, a question to each peer every 10 s for each channel. The store frees up to 10 s after them.

**Next.** [The catalog](../archive-catalog.md) records the missing fact, and passes a scene of this bug in `test/archivesim`. Nodes do not use it yet.

**Test.** `TestAStoreThatHasMissedAFileFreesWhatItsPeersDoWhileARegionIsDown` shows what is left, and `TestAnUnsureStoreFreesOnlyWhatBothPeersHaveAndItsOwnReportsAllow` what is fixed.
