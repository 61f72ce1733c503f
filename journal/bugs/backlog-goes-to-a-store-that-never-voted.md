# A store died just before a move to it, and a channel with one fed site stayed off air after the mend

**Found by** a model-run test of the fixes to the plan and to moves, on real processes.

**How it showed.** An outside encoder that resends in order got 503 for the 140 s that the run lasted, and live listed 136 gaps.

**Cause.** The new store passed the backlog on to the store that the plan named, which was dead and had never been admitted. The store before that one had gone on voting, and kept those slots open for the same encoder. So they had no outcome, which [an earlier fix](mended-store-refuses-a-backlog.md) needs.

**Fix.** If the plan's store for a slot has since been replaced as failed, an upload goes to the store that the voter set names. If that has failed too, it goes to the site's newest voter, which answers once the slot is decided.

**What failed.** The first try chose by which store was live. Stores of one site are not each other's peers, so the core does not know that.

**Cost.** None measured.

**Tests.** `TestAnUploadForAStoreThatDiedBeforeItsMoveGoesToTheOneThatVoted` and `TestAnEarlierStoreSendsADeadOnesSlotsToItsSuccessor`. The finder's case passed in one run.
