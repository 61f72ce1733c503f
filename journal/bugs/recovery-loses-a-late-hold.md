# `recover` lost a confirmed hold on an archived match, and put a cancelled booking on air once its start had passed

**Found by** a model, on real processes, with two members lost and the third behind.

**How it showed.** The newest whole state was an archive's copy. Every node had followed later changes, and these were still lost: a hold on an archived match, a hold on
a match that was archived soon after, the deletion of a recording, and the cancelling of a booking whose start passed during the outage.

**Cause.** A channel that was archived or deleted just left its nodes' shares. No node had the fact, and a recovery could only guess from what a share lacked.

**Fix.** The record of such a channel stays in the shares of two groups: its own, and one other in case that is switched off. A group keeps the last hour's, which is six times the
longest pause between the archives' copies, and always its latest 64. It keeps 4,096 at most. Running nodes save these records and never decode them. A recovery takes them as it takes any other,
a fork's holds on them are merged, and a fork's deletions raise the alarm and are in the history.

A share also says up to which revision it has dropped such records. If the whole state is older than that, `recover` names the revisions. A channel that has started and is in no group's share any longer is then archived, so it does not come back on air.

**Not chosen.** Giving the records to every node would make a node's cost grow with the cluster. Answering a hold only once an archive has copied the state would make it wait for up to ten minutes.

**Limit.** A change that reached no surviving member, store, packager or archive leaves the survivors as they would be without it. `recover` names the last revision that it has, and the groups that are behind that.
It has since come to [read encoders' shares and borrowed ones](recovery-ignores-encoders-shares.md) too.

**Tests.** `TestARecoveryKeepsChangesToChannelsThatNoNodeRuns`, `TestAForksLateHoldIsMergedAndItsCancellationIsTold`, `TestARecoveryFromAnOldStateKnowsWhatNodesHaveDropped` and `TestANameThatIsBookedAgainIsRecoveredAsBooked`.
