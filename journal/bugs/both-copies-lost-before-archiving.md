# A segment whose two copies are lost before it is archived stays listed, and answers 503 (a limit)

**Found by** the models that designed the stores.

**Why it cannot be avoided.** Promise 5 has two sites publish while the third is down, so a listed segment may have just two copies. If both go, no node has the bytes, and promise 3 forbids taking it out of a manifest.

Nor can the cluster give it up by itself. In one run the two disks are destroyed. In another they are only unmounted, or fail their reads for a while, and the stores start on empty folders. Until the disks return, every node sees the same in both.
The first run needs the segment given up, so that the stores can free what follows. In the second that would lose a saved segment. Only an operator knows which it is.

**What the product says.** Viewers get 503, and never other bytes or a gap. `lockstep status` reports that the channel cannot be archived, and `lockstep archive salvage` lists the segments and gives up only those.

**A second reading,** by a model that did not write the argument, found that it holds.

**Tests.** `TestSalvageGivesUpOnlyTheSegmentsThatTwoLostDisksHeld` and `TestSalvageGivesUpNothingThatAStoreMayHave`
