# A notice is lost with the last record of it, and a restored backup is then deleted early (open)

**Found by** a model's reading of retention, and shown by tests and on real processes.

**How it shows.** During a notice, a region loses its archive and its packagers' data folders, or gets old ones back. No other region answers when they start again. A backup is copied in, without `_archive/` or from before the hold or the longer retention.
What the notice kept was deleted within seconds. The backup still has it: change the cluster file back, and copy it in again.

The stores had a like case. If the file that shortens an absent region's retention also removed a store's last channel, they freed that channel's backlog by the file.

**Cause.** Nothing that can be reached records the longer retention or the hold, so the place cannot be told from a new region's.

**What is fixed.** A lost notice ends within a day of the new claim. A claim now records that it was made blind: nothing was remembered, and not every other region said that this one is new.
For a day, or until `confirm --retention`, it deletes nothing that had already passed the retention when it was made. That part does not grow, so no disk fills by it, and all else expires as before.
On real processes, in one run each, all three restored spans stayed until the confirmation while the live channel went on expiring; `57fe28e` deleted them.

A store keeps a removed channel's term while no other channel tells of a lower one. That backlog does not grow either.

**What is left.**

- A backup that brings its own claim and older notes is deleted as before. Every disk of the region is then as it would be after an outage, from which it comes back with a full disk and must delete.
- What was within the shorter retention at a blind claim, or is recorded later, expires by that retention. To keep it is to give every such claim a day's notice, which would fill a disk that is sized for a short retention.
- If every other region answers and has lost its own notes too, the region passes for new.

**Not chosen.** These were reasoned, and not built. Waiting for a silent region would stop recording when no other region records, and waiting only to delete would fill the disk for as long as that one is down.
Starting a full notice on finding a recording from before the claim would also start one for the stores' backlog, or for an ended channel's last indexes, which a new archive writes itself.

**Cost.** One more field in a claim. After a blind claim, a backup or a backlog takes its room for up to a day longer, and the archive's notes are read at each check meanwhile. `status` does not show that.
A packager that remembers nothing asks the other regions before it claims a place, so viewers may wait 2 s more for what lies there. A store with no channel left keeps an absent region's backlog until another channel tells, or the region leaves the file.

**Next.** [The catalog](../archive-catalog.md) records the missing fact, and passes a scene of this bug in `test/archivesim`. Nodes do not use it yet.

**Test.** `TestANoticeOutlastsASnapshotWithOlderNotesThoughNobodyRemembersIt` shows what is left. `TestANoticeOutlastsItsArchive`, `TestABlindClaimSparesABackupForADayAndNotUnderTheFirstFile` and
`TestARemovedChannelGoesByItsLastReports` show what is fixed.
