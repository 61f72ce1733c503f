# `recover` lost the idempotency keys and unused ladders that were newer than its image

**Found by** a model-run test of restores and rebuilds.

**How it showed.** No member with the latest changes survived, so `recover` took them from the nodes' shares. A call that was then repeated under its key was made again, which could fire an ad break twice.
A ladder that no active channel used was gone, and a deleted one came back.

**Cause.** Shares had neither receipts nor ladders.

**Fix.** A receipt goes to the groups whose shares have its change, so whoever can bring the change back has its key. Encoders get it without secrets. Stores and packagers have every ladder, and the list of their names.
Both are worked out from the state when a share is served, so members of `1de96a6f` apply every entry alike.

**A wrong first try** kept every receipt that any share had, so the repeat of a lost takedown got 200 and did nothing. A receipt now lists the items that it changed, and is kept only with them.
One that only an encoder had gives its answer with the secrets hidden.

**Not chosen.** Giving every receipt to every node would make each write for every call in the cluster.

**Cost.** Shares together grow by the ladders, and by the latest 4 MiB of receipts. That is some thousands of calls, and `recover` states the bound. A call that changes nothing now costs two groups a write.

**Tests.** `TestARecoveryFromSharesKeepsIdempotencyKeys`, `TestARecoveryFromSharesKeepsUnusedLadders`, `TestAReceiptGoesOnlyToTheGroupThatHasItsChange` and `TestASharesReceiptsStayWithinTheirBound`
