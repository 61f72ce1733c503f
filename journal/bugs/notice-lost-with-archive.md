# A notice did not outlast a move of the archive, or the loss of a packager's data folder with it

**Found by** a model's reading of [an earlier fix](new-claim-cuts-notice.md), and shown by tests. The first two cases were also shown on real processes.

**How it showed.** A notice is running when the archive's disk is lost, and a backup is copied in without `_archive/`. What was restored was deleted at once if the archive had another folder now,
if the packager's `terms.json` was lost or damaged too, or if a packager that remembered nothing had written the new notes first.

**Cause.** Only the region's own packagers remembered its terms, and they carried them only to the same place, and only into notes that nobody had written.

**Fix.** They carry them to any later archive of the region, unless an operator has confirmed the retention there. A packager that remembers nothing asks the other regions for [their notes](gone-while-kept-abroad.md) first.

**A test that was wrong.** `TestMovingAnArchiveWhileRunningLeavesTheOldOneAlone` demanded that a file which moves an archive and shortens its retention takes effect at once, so that the stores
could free the region's backlog with no notice. It now demands the notice, confirms it, and checks all that it did before.

**Cost.** An archive that moves and gets a shorter retention copies the past for the old one, for a day or until `archive confirm --retention`. A packager with no `terms.json` waits up to 2 s for a silent region before it records.
[One case is open](notice-lost-with-every-record.md).

**Test.** `TestANoticeOutlastsItsArchive`.
