# After a mend, the only fed site's backlog stalled live for as long as the backlog was

**Found by** a model-run test of mends. One site had the channel's outside encoder, and its store died. The encoder resent 10 s of segments to the new store, with a pause of a second among them. New slots then got 200, and were listed up to 11 s late.

**Cause.** The new store stated the backlog's time, and the two sites with no input followed it back, to before the mend. They read a site's time from the voter of their own present slot, which was now the dead store. So they did not hear that the encoder had caught up.

**Wrong guess.** That they took the catching up for a lone site's jump. A trace showed that they read no time at all for those 9 s.

**Fix.** A site's time is read from the first of its voters, from the present one on, that has input.

**Cost.** None was measured.

**Test.** `TestUnfedSitesThatFollowABacklogToBeforeAMendComeBackWithIt`. On real processes, 17 such channels were then all listed within 1.3 s of their 200.
