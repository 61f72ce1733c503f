# With a late source and no control quorum, a delayed output loses part of its delay at the end (open)

**Found by** a model-run test of the core, on real processes. Two members were down from before a source that was 20 s late was first heard. At the end, an output's 24 s of delay fell to 4 s.

**Cause.** After the end, packagers let the last segments out by [the plan's figure](../channels-own-time.md) for the source, which only a quorum can record.

**A fix** needs the voters to decide that figure with the end, which changes a Paxos value. It has not been tried. Going by when each packager heard of the end would make regions differ, and send viewers back after a restart.
Refusing the last segments while there is no quorum was considered too. It would cut the end off every delayed output in such an outage, though most sources are on time. A packager alone cannot tell a late source from a backlog.

**Test.** `TestADelayHoldsAtTheEndThoughThePlanDoesNotSayThatTheSourceIsLate` is marked. It fails if more is lost than the source is late.
