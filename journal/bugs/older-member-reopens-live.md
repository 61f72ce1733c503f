# `/live/` can open again if it was closed during an upgrade

**Found by** a model that read [the fix that closes `/live/`](defaults-were-open.md). It has not been run on real processes.

**Cause.** A member of `1de96a6f` drops `Topology.ClosesLive` from its snapshots. Even once that member is upgraded, the record passes for one of the earlier release, in which `/live/` is open. Viewers can then bypass an output's secrets, delay or filter.
Such a member also drops the [removed outputs](output-comes-back-as-another.md).

A recovery dropped the field too, with no older member.

**Fix.** The topology has [the gate's version](../version-four.md) in its place, which is written only once no member can drop it. Until then, a change that closes `/live/` or removes an output gets 409.

**Test.** `TestLiveBypassesAnotherOutputOnlyIfThePlanNamesIt`
