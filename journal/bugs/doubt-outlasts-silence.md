# After a short outage of the archives, an ended channel's playlists answered 503 for as long as they were slow

**Found by** a model-run test of [the fix that lists an ended channel only on word of each slot](new-archive-lists-deleted.md), which had caused it, in two runs of two. A bucket failed for 4 s and then took 1.1 s a read.

**Cause.** Silence put every span in doubt. While archives are slow the last answer stands, and that was now the doubt.

**Fix.** What stands is the last answer that an archive gave. On real processes the playlist is back within a round of asking.

**Cost.** None.

**Since then.** [The catalog](../archive-catalog.md) has replaced the notes and marks named here, and the tests show the same fault under it.

**Test.** `TestOnlyAnExpiredSpanIsDoubtedWhileNoArchiveAnswers`
