# After a backup was copied in, a dropped hold was deleted with no notice

**Found by** a model-run test of the archive. A backup was copied in with its `_archive/`, as the manual allows. A later file dropped a hold that was newer than the backup. Its recordings were deleted within seconds,
and `status` said nothing. Unit tests then showed the same for a channel's retention and a region's, and for a notice that was already running.

**Cause.** A packager worked the notice out from the notes in the archive alone. The backup's notes had never had the hold, so there was nothing to give notice of.

**Fix.** Both notes have a revision, and each packager keeps what it last read or wrote in its data folder. Only a note of a higher revision replaces that. Any other can add holds or lengthen a retention, and
is written again with what it lacked. `confirm --retention` takes its revision from the clock if that is higher, so that it stands even over a damaged or restored note.

**Ideas that were dropped.** Always joining memory and notes would undo every `confirm`. Memory alone would not cover a restore while the packager is stopped, which is the usual way.

**What is left.** If all of a region's packagers lose their data folders as well, they [ask the other regions](notice-lost-with-archive.md). If none answers, [the restored notes are all that there is](notice-lost-with-every-record.md).

**Cost.** A field in two notes, and a small file that is written when they change. A new packager undoes a `confirm --retention` of an earlier release. A longer retention that comes back with a backup gets its notice again, as before.

**Since then.** [The catalog](../archive-catalog.md) has replaced the notes and marks named here, and the tests show the same fault under it.

**Test.** `TestARestoreDoesNotTakeAwayANotice`, `TestAConfirmationCountsThoughThePackagerWasDown`.
