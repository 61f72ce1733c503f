# After `recover`, a slow backlog holds back too few slots of a source whose lead the plan lacks (open)

**Found by** the model that made [the hold follow the plan's record](slow-backlog-narrows-the-hold.md), and shown in a unit test.

**How it shows.** A source runs 40 s ahead of the hosts, and no plan in reach says so: the control log had no quorum since it moved, or the version gate is closed.
One store is away, and another loses its disk and recovers. The only input is then an outside encoder's backlog at about real time. The hold is 20 slots short.

**Cause.** Every node in reach is in the same state as when the source was on time and there is no backlog. Two sites must publish without the log, so they cannot wait for it to record a lead.

**Not chosen.** Never to narrow a hold on an outside encoder's word. Every such recovery would then keep live off for `max_source_skew`, which `TestAGuessedHoldNarrowsWhenInputReturns` forbids.
A second reading, by a model that did not write this, found that the two runs are alike, but that this is no limit: the wide hold is right in both, and costs only time.

**Test.** `TestAHoldCoversAnEarlySourceThatNoPlanInReachHasRecorded` is marked. The hold must still reach the plan's own time.
