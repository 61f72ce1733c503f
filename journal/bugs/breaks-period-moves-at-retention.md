# A break's Period changes at every update once retention has passed its start

**Found by** a model tester, with a window longer than the retention, and with a break longer than it. One listed segment had 22 Periods and URLs.

**Cause.** A break's Period was found by reading back to the break's start, but no further than the oldest slot that is kept. That moves with every segment.

**Fix.** A break that lasts longer than the plan keeps beyond the cluster's window gets a new Period at multiples of that length. They count from the break's own start, which each of its rows has.
A longer window gives up a Period whole once its start may be gone, as it did in the programme. Slots from before version 6 are listed as they were.
The extended property test also found that a split playlist could read one slot past the retention, and answer 410. It now starts a slot later.

**Not chosen.** Storing the Period's first slot with each row. It depends on every track's outcome, and tracks are decided apart. The Period's segments would still need that slot's init segments and keys.

**Cost.** With a short retention, a long break is several Periods. Changing the retention during such a break cuts its Periods anew.

**Tests.** `TestNoManifestChangesAsRetentionPasses` and `TestABreakThatOutlastsTheRetentionKeepsItsPeriods`.
