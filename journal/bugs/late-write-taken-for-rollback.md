# A slow PUT made the canary report a rollback that had not happened

**Found by** a model-run test of the archive. A third of a mock bucket's PUTs took 9 s, and the packager started afresh 4 and 6 times in 90 s. No data was lost.
It came with [the canary](archive-rolled-back-under-packager.md).

**Cause.** The canary gives a write up after 5 s, but the write can still land, over a later word in the same note.

**Fix.** The canary remembers the words of failed writes, up to 256 for a note, and accepts each once. A write lands once, so a word that comes again is a backup's.
A note that may get such a word is also read before it is overwritten. Otherwise a word could land unseen, go into a backup, and hide that backup's return.

**An idea that was dropped.** Retrying with the same word does not help a write that lands after the note's next turn.

**What is left.** The words stay known when a packager starts afresh. A late write of an earlier process cannot be told from a backup's, and makes it start afresh once.
That costs a check of the archive. It cannot hide a rollback, since its word is never accepted.

**Cost.** One more GET for a renewal while a failed write to that note has not been seen. If it never lands, as on a full disk, that lasts until the packager restarts.

**Test.** `TestALateWriteIsNoRollbackButItsReturnIs`, `TestAWriteOfTheCanaryThatLandsInALaterSessionIsNoRollback`. The case on real processes showed no rollback in one run with the fix.
