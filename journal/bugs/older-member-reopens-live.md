# `/live/` can open again if it was closed during an upgrade (open)

**Found by** a model that read [the fix that closes `/live/`](defaults-were-open.md). It has not been run on real processes.

**Cause.** A member of `1de96a6f` drops `Topology.ClosesLive` from its snapshots. Even once that member is upgraded, the record passes for one of the earlier release, in which `/live/` is open. Viewers can then bypass an output's secrets, delay or filter.
Such a member also drops the [removed outputs](output-comes-back-as-another.md).

**Not fixed.** A change of outputs should be refused until every member is upgraded. The changelog only says to make none.

**Test.** `TestLiveStaysClosedInATopologyThatAnOlderMemberHasStored` is marked. It drops the field itself.
