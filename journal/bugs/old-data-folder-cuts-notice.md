# A packager that came back with an old data folder cut a notice short

**Found by** a model-run test of [an earlier fix](notice-lost-with-archive.md), in two runs of two.

**How it showed.** A packager's machine comes back from a snapshot, with its archive and its data folder. A hold had been added since, and dropped. The packager deleted the held recordings
within a second, though another region was up and had a note of the notice. With an empty data folder nothing was lost.

**Cause.** A packager asked the other regions only if it remembered nothing. It took any memory for current.

**Fix.** It asks them at every start, and takes each note whose revision is later than its own. An earlier one adds nothing, since a region that missed a confirmation would undo it.

**Cost.** While another region is silent, a packager that starts waits up to 2 s before it records or serves its archive. If none answers, [the notice is still lost](notice-lost-with-every-record.md).

**Since then.** [The catalog](../archive-catalog.md) has replaced the notes and marks named here, and the tests show the same fault under it.

**Test.** `TestAPackagerThatComesBackWithAnOldDataFolderAndArchiveGoesByTheCatalog`, `TestARegionThatHasMissedAConfirmationDoesNotUndoIt`.
