# In a region that was cut off or far away, live viewers made rewinds of its own archive answer 503

**Found by** a model-run record of clients' requests. With 60 watched tracks, 40 of 106 rewinds were refused while the region's links were silent, and 31 of 164 while they took 400 ms each way.

**Cause.** A read whose stores are slow asks the archive too. A live slot is in none, so the read went on to other regions over the same links, and meanwhile held one of the 24 turns that all reads of the archive shared.

**Fix.** Those turns are only for slots that the region is known to have archived, or that the stores have forgotten. Other reads have turns of their own, live apart from rewinds.
Leaving only live reads out would not do: rewinds of the last minute crowd in the same way. On real processes none of 393 and 388 rewinds was refused, and the slowest took 0.06 s.

**Cost.** Up to 72 segments can be on their way from archives, where it was 24.

**Test.** `TestReadsThatLeaveACutOffRegionTakeNoTurnOfItsOwnArchive`
