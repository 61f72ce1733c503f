# An added region that keeps longer was left with a lasting hole at its start

**Found by** a model-run test of the archive, in three runs of four with no fault. `57fe28e` does the same.

**How it showed.** Two regions keep 20 s, and a third is added that keeps 720 h. In up to 11 of 16 channels its first span was `missing`. It stayed degraded, and `verify` and `repair` exited with 1.
So did a region that was added to a channel older than its retention, for all that lay between its retention and the others'.

**Cause.** A new archive marks its start at the oldest span that any region has something of. That is the span that the others delete next, or one of which it has itself got only a track.
Once it had a mark, it passed for an archive with a past, whose start never moves.

**Fix.** A note, `_archive/start/`, says that the archive has never had the span at its start. It is written when a claim first meets a channel with no index, moves up with the mark, and ends with the first index there or before.
While it stands, the start moves as the first time: on the word of every region, and not over what an earlier archive of the region would still keep. It deletes nothing. Older releases ignore the note.

**Not chosen.** "No earlier index" would excuse any archive's loss of its oldest span. The note on holes goes back when indexes are lost. A fact in memory does not outlast a restart.

**Thrown away.** Ending the wait if the recorder had no index yet: a real run still left one hole, at a span with only its pictures. The recorder now ends the wait itself. Deleting the note to end it would have made recording depend on the right to delete.

**What it leaves.** A span is still a hole if it expires elsewhere after the archive has got an earlier one, a held one included, or if an older release began the archive. `archive abandon` ends that.

**Cost.** A few small writes and reads in a channel's life, one read for each step of filling, and one for each look at a hole that others have expired.

**Test.** `TestAnAddedRegionStartsAfterWhatExpiredBeforeItCouldCopyIt` fails without the fix. `TestAnAddedRegionMissesAFirstSpanThatItOnceHad` and `TestWhatOnlyOneRegionKeptOfAnOldChannelIsMissedWhenItIsWiped` guard real losses.
