# When all three disks are wholly full, a slot that one store lends can become a gap (open)

**Found by** a model, in checking whether what [loans](full-stores-agree-on-gaps.md) leave is a limit. It was not run on real processes.

**How it shows.** Only one site's encoder has a slot, and its store is full. The other two have used even the half of a media file that is kept for loans. When the slot's span has ended, it becomes a gap.
Clips still have it, as a [late copy](../late-copies.md), unless the lender restarts first and its encoder does not send it again.

**Cause.** A span is archived only once all its slots are decided, so the gap is what lets the disks empty.

**Why it is no limit.** Every store knows that the copy exists and that nobody has room, so there are no two runs to confuse. Publishing has paused, which promise 5 allows. Waiting is ruled out only by how room is freed.

**Not built.** An archive that took part of a span would free room with no gap, but its format would change. More room for loans only makes the case rarer.

**Test.** `TestALoanOutlastsTwoDisksThatHaveUsedTheirLastRoom` is marked.
Passing it does not show a fix, since it returns room whether or not the span is decided.
`TestALoanThatNoDiskCanTakeDoesNotKeepFullDisksFromEmptying` demands the gap from the same inputs. A fix must replace both with a test in which only archiving frees room.

**What failed.** Waiting while the disk is exhausted was tried on a fake clock. The marked test passed, but the slot was still undecided after 120 s of full disks, so its span could not have been archived.
