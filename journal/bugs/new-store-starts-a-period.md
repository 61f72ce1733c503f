# A channel's change of store started a needless Period

**Found by** a model-run recording of a cluster under faults. It hit 16 of 16 channels.

**Cause.** The new store saw a slot's media before its peers' presentation record, and noted the format as beginning there. Records merge, so every store's then changed.

**Fix.** A store that succeeds others notes no format until it has heard a record.

**Not chosen.** Dropping a repeated format in `Merge` would make the result depend on the order of merging.

**What failed.** The first form of the fix asked for a membership while a starting store had none, and panicked. The simulator and the test of the first format both showed it.
It also took any voter set with a number above 0 for a successor, but first voters have such numbers too. They then noted formats late, which `TestNoRecordIsSentOnceItsSlotHasEnded` showed.

**Cost.** None that was seen.

**Test.** `TestANewVoterThatSeesMediaBeforeTheRecordProposesTheSameRecord`
