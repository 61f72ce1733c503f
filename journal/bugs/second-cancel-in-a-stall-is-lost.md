# A cue that was cancelled, restored and cancelled again during a stall aired

**Found by** a model's sweep of `TestSlotsAndBreaksAreThoseOfANaiveModel`, in one of 2,000 seeds.

**Cause.** After a pause, timed cues wait until pictures show their time base. Cancels do not wait, so the second seemed to repeat the first, and was left out.

**Fix.** No repeat is left out while a cue waits.

**Test.** `TestACueThatIsCancelledTwiceDuringAStallStaysCancelled` fails without the fix.
