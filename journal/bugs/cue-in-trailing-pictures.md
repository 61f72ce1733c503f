# A short ad break is not listed if its cue comes only with pictures that trail the sound (open)

**Found by** a model-run test that sent a 2 s break in pictures that came 6 s after their sound. A longer break is listed, with its tags late.

**Cause.** Breaks are decided with the lead track, which is the sound, and that does not wait for the pictures. A break that is over by the next undecided slot is left out.

**Tried.** Twice, such a break was put in the next slot.

1. The first try went by the store's memory, so a store that restarted listed breaks twice.
2. The second (`9f9c9d6`) searched the ledger, and listed each break once. It was undone, because it [listed breaks that had been cancelled](cancelled-break-listed-late.md), which is worse.

**What is left to try.** A sound fix needs two facts that a store lacks: that the track which brought the cue has got past the splice, and that no site has heard a cancel.
The second means saving cancels with the outcomes, which changes the format. The tags would still come after the break.

**Meanwhile,** send cues in the sound or an event track, or with more notice than the trail.

**Test.** `TestAShortBreakThatComesWithTrailingPicturesIsListed`
