# With a late source, packagers never asked a mended channel's new stores

**Found by** a model-run test of moves and disks, on real processes.

**How it showed.** With the source 40 s late and two stores mended, 12 of about 58 listed segments answered 503, and both archives were stuck on them.

**Cause.** A mend takes effect at the source's time, and the plan dates it by the clock. Packagers asked the planned store and earlier ones, and never a later one.

**Fix.** They ask every store that the plan names for the channel, for segments and for rows.

**Cost.** A segment that no store has takes more requests to be found missing.

**Test.** `TestAStoreIsAskedForSlotsFromBeforeItsTenure`
