# A short ad break was not listed if its cue came only with pictures that trail the sound

**Found by** a model-run test that sent a 2 s break in pictures that came 6 s after their sound. A longer break was listed, with its tags late.

**Cause.** Breaks are decided with the lead track, which is the sound, and that does not wait for the pictures. A break that was over by the next undecided slot was left out.

**Fix.** That slot now has the break, with its exact times, if the cue was sent before the break's end. A store proposes it only if its ledger has every slot since the break began, and none has it. So it is listed once,
with no change of format. On real processes both regions now list its date ranges, four slots late. Its `CUE` tags are still missing, since their slots are decided.

**Wrong guesses.** A first try went by the store's memory, so a store that restarted listed breaks twice. It was thought that each outcome would have to name the breaks of the last minute, but the ledger has them.
A store that has missed a cancel takes its break for one that was missed, so stores now pass their signals on for as long as such a break could be listed.

**Cost.** After a break that is called off, signals go with the lead track's votes for 36 segments, not three.

**Tests.** `TestAShortBreakThatComesWithTrailingPicturesIsListed`, `TestStoresThatRestartListNoBreakAgain`, `TestAStoreThatMissedACancelListsNoBreak`, `TestOnlyABreakThatNoSlotCanHaveIsMissed`.
