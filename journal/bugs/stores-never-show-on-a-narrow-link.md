# On a narrow link the stores never got to show an ended channel, and its playlists answered 503

**Found by** a model-run test of [the fix that lists an ended channel only on word of each slot](new-archive-lists-deleted.md), which had caused it, in two runs of two. The channel had only pictures, of 4 Mbit/s, a region was down, and each store could send 24 Mbit/s.

**Cause.** To learn that a store had a slot, the packager read it. It read 32 at once, and gave all of them up after a second.

**Fix.** It asks with `HEAD`. The store still reads and checks its copy, and sends nothing. On real processes 40 of 40 requests got 200, and the stores sent at most 1 Mbit/s, where it was 14.

**Cost.** None.

**Since then.** [The catalog](../archive-catalog.md) has replaced the notes and marks named here, and the tests show the same fault under it.

**Test.** `TestOnlyAnExpiredSpanIsDoubtedWhileNoArchiveAnswers`
