# An ad break was listed if its cancel came only with pictures that trailed the sound

**Found by** a model-run test on real processes. Pictures trailed the sound by 3 s at every site. One segment of them had a cue, and the next cancelled it 2.5 s before it was due. The recording listed the break.

**Cause.** Breaks are decided with the lead track, which is the sound. The cue came before the break's slot was decided there, and the cancel after. Nothing changes a decided break.

**Fix and cost.** The sound's slot [waits for its pictures](cue-in-trailing-pictures.md). A cancel that was [forgotten or missed](cancel-forgotten.md) had another cause.

**Test.** `TestACancelThatComesWithTrailingPicturesWithdrawsItsBreak`. Its statements are now the ingest adapter's, since only that brings cues in uploads.
