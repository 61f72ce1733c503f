# Calling off a move took a channel from stores that were already voting on it

**Found by** a model-run test of moves and disks, on real processes.

**How it showed.** The source ran 90 s ahead, and the move was removed 6 s before its time. 22 of 47 listed segments were deleted from every store.

**Cause.** Stores move by the source's time, and the guard went by the leader's clock. It asked the stores that were to lose the channel, but a store that was voting raised no objection.

**Fix.** The plan now dates such a change by the channel's own time. In case it has that wrong, a store also objects if it is voting, or keeps any segment that the archives lack.

**Cost.** None that we know of.

**Test.** `TestAMoveIsNotCalledOffOnceItsStoreVotes`
