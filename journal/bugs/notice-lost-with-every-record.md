# A notice is lost with the last record of it, and a restored backup is then deleted early (open)

**Found by** a model's reading of retention, and shown by tests, not on real processes.

**How it shows.** During a notice, a region loses its archive and its packagers' data folders, or gets old ones back. No other region answers when they start again. A backup is copied in, without `_archive/` or from before the hold or the longer retention.
What the notice kept is deleted within seconds. The backup still has it: change the cluster file back, and copy it in again.

The stores have a like case. If the file that shortens an absent region's retention also removes a store's last channel, they free that channel's backlog by the file.

**Cause.** Nothing that can be reached records the longer retention or the hold, so the place cannot be told from a new region's.

**What was built.** [The other regions' notes](notice-lost-with-archive.md) cover the case in which one of them answers. They fail here since there is none, or it is silent.
A store keeps a [removed channel's term](new-store-skips-notice.md) by its other channels, which fails if it has none.

**Not chosen.** These were reasoned, and not built. Waiting for a silent region would stop recording when no other region records. A day's notice for every new claim would fill a disk that is sized for a short retention.
Nobody reports on a removed channel, so a term that waited for that would never fall.

**Cost.** None.

**Test.** `TestANoticeOutlastsItsArchive`, `TestAStoresLastChannelKeepsItsRegionsNoticeWhenItLeavesTheFile`
