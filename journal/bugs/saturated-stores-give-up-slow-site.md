# Stores that were all short of processors gave up a live slot that only a slow or restarting site had

**Found by** model-run drills on saturated processors.

**Cause.** With no healthy pair, media should win. It did so for only 10 s.

**Fix.** It wins for as long as no two sites are well, unless the third is presumed down.

**What stays.** The drills also lost slots by [another rule](restarting-site-given-up.md).

**Cost.** Live may pause for up to a window while stores stay behind.

**Test.** `TestStoresThatAreAllBehindGiveUpNoSiteThatIsStillThere`.
