# With a late source and no control quorum, a delayed output lost part of its delay at the end

**Found by** a model-run test of the core, on real processes. Two members were down from before a source that was 20 s late was first heard. At the end, an output's 24 s of delay fell to 4 s.

**Cause.** After the end, packagers let the last segments out by [the plan's figure](../channels-own-time.md) for the source, which only a quorum can record. DASH players' clock went by it too.

**Fix.** Each voter puts its own reading into the presentation record, when that has moved by over a second. Packagers take the median of the three from the newest slot.
A packager that has no slot at hand serves a delayed output's archive as if the source were `max_source_skew` late.

**Not chosen.** Adding the figure to the decided end. Archives and proxies would each need a new field, and it would not help a live channel's clock. One shared figure in the record would let a store with a wrong clock fight the others.

**A wrong first try** kept that second under overload, where every source seems to fall behind. Seed 10799303634 then made 40 records, and was late for longer. A busy store, or one whose readings keep moving, now waits for 5 s of difference.

**Cost.** A new record at each such reading, and none for a source on time. Slots from before the gate opens still go by the plan.

**Tests.** `TestEachSlotIsDecidedWithHowLateItsSourceIs`, `TestADelayHoldsAtTheEndThoughThePlanDoesNotSayThatTheSourceIsLate`
