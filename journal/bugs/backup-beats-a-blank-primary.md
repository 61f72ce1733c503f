# After a move, a slot can air from the backup though one site has the active input (open)

**Found by** a model's sweep of the simulator, in one of 4,000 seeds with evidence. It was not run on real processes.

**How it shows.** One site's encoder is dead. A second site has the primary, which is black, and has just moved the channel to another store. The third has the backup. The backup's copy airs, though the active input ranks first even when it is blank.

**Cause.** The new store still expects a copy from the dead encoder's site, and the other two stores do not. Its own copy is suspect, so it offers nothing while it waits for that one, until the slot is overdue.
The other two turn to the backup after a segment, as they do when a pick's tracks do not come. Why the new store expects that copy was not traced.

**Not tried.** No fix has been tried.

**Test.** `TestTheActiveInputsBlankCopyAirsBeforeTheBackups` plays seed 250099003683, and is marked for that slot.
