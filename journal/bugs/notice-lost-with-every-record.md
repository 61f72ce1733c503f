# A notice is lost with the last record of it, and a restored backup is then deleted early

**Found by** a model's reading of retention, and shown by tests and on real processes.

**How it shows.** During a notice, a region loses its archive and its packagers' data folders, or gets old ones back. No other region answers when they start again. A backup is copied in, without `_archive/` or from before the hold or the longer retention.
What the notice kept was deleted within seconds. The backup still has it: change the cluster file back, and copy it in again.

The stores had a like case. If the file that shortens an absent region's retention also removed a store's last channel, they freed that channel's backlog by the file.

**Cause.** Nothing that can be reached records the longer retention or the hold, so the place cannot be told from a new region's.

**Fix.** [The catalog](../archive-catalog.md) keeps each notice in the control log, so nothing that happens to a region's disks can end one. It replaced *blind claims*, which spared old recordings for a day when nobody could tell a region's past. Those failed when a backup brought its own claim and older notes.

**Test.** `TestANoticeOutlastsASnapshotWithOlderNotesThoughNobodyRemembersIt`, `TestANoticeOutlastsItsArchive` and `TestANoticeKeepsABackupForItsDayThoughTheRegionHasLostEverything`.
