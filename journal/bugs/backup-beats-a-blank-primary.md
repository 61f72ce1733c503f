# After a move, a slot could air from the backup though one site had the active input

**Found by** a model's sweep of the simulator, in one of 4,000 seeds with evidence. It was not run on real processes.

**How it shows.** One site's encoder is dead. A second site has the primary, which is black, and has just moved the channel to another store. The third has the backup. The backup's copy airs, though the active input ranks first even when it is blank.

**Cause.** The new store still expects a copy from the dead encoder's site, and the other two stores do not. Its own copy is suspect, so it offers nothing while it waits for that one, until the slot is overdue.
The other two turn to the backup after a segment, as they do when a pick's tracks do not come. A new store has no history, so it expects every site.

**Fix.** A site whose copy of the active input beats another's offers it at once, while it waits for the third. That decides nothing, since the loser's offer stays free until its own wait is over.

**Wrong guesses.** Letting either of the two offer aired a worse copy in 2 of 1,000 seeds, in which both had the same bytes.

**Tests.** `TestTheBetterOfTwoCopiesIsOfferedWhileTheThirdSiteIsAwaited` and `TestTheActiveInputsBlankCopyAirsBeforeTheBackups` fail without it.
