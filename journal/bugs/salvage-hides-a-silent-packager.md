# `archive salvage` called segments lost without saying that a packager had not answered

**Found by** a model, in reading [an earlier fix](salvage-gives-up-served-segments.md), and shown in a test.

**Cause.** A packager that did not answer was passed over in silence, though it may have had the only copy.

**Fix.** With each channel's lost segments, salvage names those packagers and says what to do. It does so in the listing too, before anything is given up. `repair` restores a segment from such a packager once it is back.

**Not chosen.** Refusing. A packager promises to keep no copy, and one that is dead would then keep the stores from freeing anything, just after a loss of disks.

**Cost.** None.

**Test.** `TestSalvageNamesThePackagersThatMayStillHaveWhatItGivesUp`
