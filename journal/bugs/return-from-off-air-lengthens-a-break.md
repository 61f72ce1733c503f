# The return cue of a stalled input that had left the air lengthened a break

**Found by** a model-run test of [the fix for such an input's planned end](stall-off-air-lengthens-a-break.md). A break of 14 s was listed for 20 s, over the backup's programme.

**Cause.** A break's own return may make it longer, and an input that has left the air may end the breaks that it began.

**Fix.** A return that is due off air makes a break longer only until its input left, unless the other input has sent the same.

**Cost.** None.

**Test.** Two cases of `TestTheBreaksAreThoseOfTheInputOnAir` fail without the fix. On real processes, the break now lasts 14 s.
