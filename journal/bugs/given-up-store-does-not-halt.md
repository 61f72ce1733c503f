# A store that was given up, and returns with other outcomes, does not halt (open)

**Found by** a model-run test of `recover --without`. The store was started again on its old disk. It and its peers had different digests for a slot, `status` said that all was well,
and after their next restart the packagers served its old bytes. The manual had said that the channel would halt.

**Cause.** Stores compare outcomes only as one is told to another, and a returning store asks only about slots that are open at its end. A packager takes the first store's word.

**Why it stays.** No change was tried. Having the recovered store send its outcomes needs the recovered range on its disk, and finds nothing once its floor has passed that range.
It would also only halt a live channel for good. The manual now says to empty the store's folder first.

**What is left to try.** Keep the names of given-up stores, and have such a store forget what it knows when it is next heard.

**Test.** `TestAStoreThatWasGivenUpHaltsIfItReturnsWithAnotherOutcome`.
