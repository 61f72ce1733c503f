# `recover` lost a confirmed change that only encoders, or a borrowed share, still had

**Found by** a model's reading of the code.

**Cause.** A recovery asked only stores and packagers, since an encoder serves nothing. It passed over a borrowed share, since that has no position.

**Fix.** With no quorum, each encoder and the source call every member in turn, so the one that recovers answers by asking for the share. A borrowed share now tells how far its lenders had followed.
Such a share counts for a group only beyond the state and the whole shares, so one that is behind brings nothing back.
A borrowed share that misses the recovery is a fork, like any other. If only encoders have the plan, theirs is laid over the operator's file, which has the other channels.

Only encoders that are nodes of the cluster are asked, and no takedown is taken from one. An outside encoder's credential still has no say.

**Also fixed.** After a recovery from an older state, every node logged that its changes were lost, though the recovery had taken them. One that had been down raised the fork alarm for changes that its group had brought in.

**What stays.** An encoder has no takedowns, archived channels or outside encoders' channels, and forgets its share when it restarts. What it lacks [says nothing](recover-vouches-for-too-much.md). `recover` names the groups of which no whole share is as new.

**Cost.** While an encoder is down, `recover` waits 4 s for it.

**Tests.** `TestARecoveryTakesAChangeThatOnlyEncodersHave`, `TestARecoveryTakesAChangeThatOnlyABorrowedShareHas`, `TestAnEncoderThatIsBehindUndoesNothingInARecovery` and
`TestNoNodeSaysThatChangesAreLostWhichARecoveryFromAnOlderStateKept`, with others beside them.
