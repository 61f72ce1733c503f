# An added region that keeps longer can be left with a lasting hole at its start

**Found by** a model-run test of the archive, in three runs of four with no fault. `57fe28e` does the same.

**How it shows.** Two regions keep 20 s, and a third is added that keeps 720 h. In up to 11 of 16 channels its first span was `missing`. It stayed degraded, and `verify` and `repair` exited with 1.
So did a region that was added to a channel older than its retention, for all that lay between its retention and the others'.

**Cause.** A new archive marks its start at the oldest span that any region has something of. That is the span that the others delete next, or one of which it has itself got only a track.
Once it had a mark, it passed for an archive with a past, whose start never moves.

**Built and undone.** A note said that the archive had never had the span at its start, and while it stood the start could move. That cured both cases on real processes.
But a backup from before a channel's first span looks the same, so after a restore a real loss answered 410, and `verify` passed, in two runs of two. That is worse than a false alarm.

**Not chosen.** "No earlier index" would excuse any archive's loss of its oldest span. The note on holes goes back when indexes are lost. A fact in memory does not outlast a restart.

**Fix.** In [the catalog](../archive-catalog.md), an added region owes none of the past until it has copied it, and then only what another region still owes.

**Test.** `TestAnAddedRegionStartsAfterWhatExpiredBeforeItCouldCopyIt`. Its third region is now added to the plan when it starts. One that was in the plan all along, and never ran, does report what it missed.
