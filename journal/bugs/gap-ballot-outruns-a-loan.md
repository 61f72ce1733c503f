# A gap was decided while a lent copy was on its way

**Found by** the simulator, in seeds 2003400207186 and 2003400211694. Both lost subtitles, but the rule is the same for pictures. It was not shown on real processes.

**How it showed.** A site's new store had the only copy, and lent it, while its old store still voted. The old store led a ballot for a gap, and the others promised before they had fetched the loan.

**Cause.** A store hears no loans from its own site. Peers withheld their promise from a leader that had missed an offer, but not from one that had missed a loan.

**Fix.** They do so for a loan too, until it has come or has failed.

**Cost.** Such a gap comes up to one failed fetch later.

**Test.** `TestALeaderThatMissedALoanGetsItWithThePromise` fails without the fix, and both seeds pass with it.
