# Subtitles that were sent 40 s or more early through a moved channel's old store were lost

**Found by** a model-run test of moves. Of 62 slots, 4 to 10 had no words, in two runs of two. `57fe28e` does the same.

**Cause.** An early copy is held and answered with 503, so the old store sent it again, and the new one held both. Its 32 places were full after 16 slots. An encoder that tries again would do the same.

**Fix.** A copy of subtitles takes the place of an equal one that is held.

**Cost.** None.

**Test.** `TestEarlySubtitlesThatAreSentAgainTakeNoMoreRoom`
