# A cancelled ad break was listed after its end

**Found by** a model-run test of `9f9c9d6`, the fix for [short breaks in trailing pictures](cue-in-trailing-pictures.md). No release had it.

**How it showed.** In two ways, each in 2 of 2 runs on real processes. Pictures that trailed the sound by 12 s brought a cue, and its cancel a segment later. Or all stores restarted, and a stalled
encoder then resent a cue that the other sites had cancelled 25 s before. Both regions listed the break for good.

**Cause.** That fix took a break that was over, and in no outcome, for one that had been missed. A cancelled break looks the same in the ledger, and its cancel may be on its way or forgotten.

**Fix.** It is undone, so a break that is over when its cue comes is never listed. Waiting until the pictures are decided past the splice would have mended only the first way.

**Cost.** The bug that it fixed needed another fix, as did an [older form](cancel-in-trailing-pictures.md), in which the break is not yet over.

**Tests.** `TestABreakWhoseCueAndCancelBothTrailIsNotListed`, `TestStoresThatLostStateACancelListNoBreakThatIsOver`, `TestAStoreThatMissedACancelListsNoBreak`.
