# With parts, two sites that meet after a pause can take just over 5 s to publish (one of the rare late seeds)

**Found by** the simulator, in about 1 of 17,000 seeds with parts. A later sweep of 8,000 had none. It was not tried on real processes.

**Cause.** No lead slot from the short window's edge on is offered until all before it are decided, so that one of them can be marked as that edge.
In seed 1002100013551, the edge is a gap and the third store pauses. The nine parts after it are not offered until that gap has had its wait and its ballot.

**Not fixed.** The gap's wait is the third site's chance to bring that part, so it cannot be cut short. Aiming at a later edge while that one waits has not been tried.
The other cause, of seed 1001700107055, [is fixed](ballot-left-to-each-other.md).

Two more late seeds with parts have other causes. In 1002100031160 a viewer waits over a second during a one-way partition, in which the third site promises and does not fetch. 1001700004769 is late after moves and jumps of the source, and is not diagnosed.

**Test.** `TestAShortWindowOfPartsIsAgreedInTime` plays both seeds. Neither is late now, which may only be other dice, since the cause stands. With no run that shows it, it is counted among [the rare late seeds](rare-seeds-late.md).
