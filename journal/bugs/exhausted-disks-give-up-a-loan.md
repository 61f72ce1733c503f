# When all three disks were wholly full, a slot that one store lent could become a gap

**Found by** a model, in checking whether what [loans](full-stores-agree-on-gaps.md) leave is a limit.

**How it showed.** Only one site's encoder had a slot, and its store was full. The other two had used even the half of a media file that is kept for loans. When the slot's span had ended, it became a gap.

**Cause.** A span is archived only once all its slots are decided, and later spans could take the room that deciding needs. The gap was then what let the disks empty.

**Fix.** Each store [keeps the room to finish its first undecided spans](../room-to-finish-a-span.md). So a loan is waited for however full the disks are, and is kept for as long as that takes.

**What failed.** Waiting alone. In the simulator, 14 of 50 clusters that filled with undecided spans then never recovered.

**Left.** A loan is in memory. It is lost if its store restarts after its encoder has dropped the slot, which [no store can avoid](late-copy-confirmed-from-memory.md).

**Tests.** `TestFullDisksEmptyWithNoGapThoughOnlyArchivingFreesRoom` replaces two tests that contradicted each other. One demanded the gap, and the other returned room whether or not the span was decided.
The simulator has `TestALoanOutlastsDisksThatAreWhollyFull` and `TestDisksThatFillWithUndecidedSpansEmptyAgain`.
