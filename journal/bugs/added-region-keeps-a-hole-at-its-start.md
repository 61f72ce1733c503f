# An added region that keeps longer can be left with a lasting hole at its start (open)

**Found by** a model-run test of the archive, in three runs of four with no fault. `57fe28e` does the same.

**How it shows.** Two regions keep 20 s, and a third is added that keeps 720 h. In up to 11 of 16 channels its first span was `missing`. It stayed degraded, and `verify` and `repair` exited with 1.
So did a region that was added to a channel older than its retention, for all that lay between its retention and the others'.

**Cause.** A new archive marks its start at the oldest span that any region has something of. That is the span that the others delete next, or one of which it has itself got only a track.
Once it had a mark, it passed for an archive with a past, whose start never moves.

**Built and undone.** A note said that the archive had never had the span at its start, and while it stood the start could move. That cured both cases on real processes.
But a backup from before a channel's first span looks the same, so after a restore a real loss answered 410, and `verify` passed, in two runs of two. That is worse than a false alarm.

**Not chosen.** "No earlier index" would excuse any archive's loss of its oldest span. The note on holes goes back when indexes are lost. A fact in memory does not outlast a restart.

**Left to try.** The note, together with the other regions' word on how far this archive once reached. [The loss that is excused already](early-backup-excuses-loss.md) needs that word too.

**What to do.** Make the other regions' retention longer until the new one has copied the past.

**Next.** [The catalog](../archive-catalog.md) records the missing fact, and passes a scene of this bug in `test/archivesim`. Nodes do not use it yet.

**Test.** `TestAnAddedRegionStartsAfterWhatExpiredBeforeItCouldCopyIt` is marked.
