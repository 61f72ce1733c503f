# A late copy was not copied again when one of its two was lost

**Found by** a model, reading the journal.

**How it showed.** With no archive in reach, the loss of either holder left a late copy on one disk until an archive came back.

**Cause.** The first holder remembered only that some store had the slot. The second never offered its copy at all.

**Fix.** Each remembers which store its partner is. It offers its copy again when that is presumed down, has lost its disk, or says that it cannot read its own.

**Cost.** Partners are not saved, so a second holder that restarts may have a third copy made.

**Test.** `TestALateCopyIsCopiedAgainWhenOneOfItsTwoIsLost`.
