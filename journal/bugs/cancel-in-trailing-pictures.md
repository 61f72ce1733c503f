# An ad break is listed if its cancel comes only with pictures that trail the sound (open)

**Found by** a model-run test on real processes. Pictures trailed the sound by 3 s at every site. One segment of them had a cue, and the next cancelled it 2.5 s before it was due. The recording lists the break.

**Cause.** Breaks are decided with the lead track, which is the sound. The cue came before the break's slot was decided there, and the cancel after. Nothing changes a decided break.
By reading, the same befalls a cue that replaces another, and a cancel that every store has forgotten in a restart, if a late encoder resends the cue while its break would be running.

**What is left to try.** No fix has been built. The sound's slot could wait for the pictures while a break is due in it, but a stalled track would then hold the lead, by which pauses and slates are decided.
Or breaks could be decided with the pictures, which changes the format. A forgotten cancel needs cancels to be saved.

**Meanwhile,** send cues in the sound or an event track, or cancel with more notice than the trail.

**Test.** `TestACancelThatComesWithTrailingPicturesWithdrawsItsBreak`
