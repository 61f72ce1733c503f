# With a late source, a mend waited until the source reached another site's move

**Found by** a model-run test of the fixes to the plan and to moves, on real processes.

**How it showed.** The source was 60 s late. In three runs of five, the new store did not vote for about 50 s, and a second store's death paused live. In all five, `status` left out the vote of the store that was to hand over.

**Cause.** A mend made every site's changes due that were dated before it. A voter set begins with the latest of its changes, and no later set begins sooner. A store whose successor was admitted also said that it did not vote, though it did until the successor's first slot. That showed once `status` [stopped counting the successor](load-frees-a-voting-store.md), and for a few seconds in every move.

**Fix.** A mend hastens only its own site's change. A store says that it votes while it is a member for the present slot.

**Cost.** None.

**Tests.** `TestAMendDoesNotWaitForAnotherSitesMove` and `TestEverySiteShowsAVoteThroughoutAMove`. The finder's case passed in one run.
