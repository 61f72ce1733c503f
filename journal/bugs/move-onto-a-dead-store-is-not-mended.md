# A planned move to a store that was known to be dead was not mended for two minutes

**Found by** a model-run test of the fixes to the plan and to moves, on real processes.

**How it showed.** Uploads that reached another store of the site got 503 for 122 s. `status` said that the channels had nowhere to go, though two stores were idle.

**Cause.** The mender acts in the last slot before the move. Its assignment was dated a moment before the move and began with the same slot, so the move ended it. The plan refused it, and the mender waits two minutes after a refusal.

**Fix.** An assignment that begins with the same slot as a move takes that move's date, and so outlasts it. On real processes the site then took no upload for at most 2 s.

**Cost.** None.

**Tests.** `TestAFailedStoreIsReplacedInTheLastSlotBeforeAMoveToIt`. The finder's case passed in one run.
