# Stores that were all short of processors gave up a live slot that only a slow or restarting site had

**Found by** model-run drills on saturated processors.

**Cause.** With no healthy pair, media should win. It did so for only 10 s.

**Fix.** It wins for as long as no two sites are well, unless the third is presumed down.

**What stays.** If two sites are well, promise 5 still makes a gap of a live slot whose only holder is away for 4 s past its end. Six drills at once on four busy cores, with
the holder killed every 2.8 s, lost about a quarter of their slots before this fix, and four at once lost none. Which of the two rules made those gaps was not traced.
One more second for such a holder would fit promise 5, but would leave a gap during quick restarts almost no time to be listed.

**Cost.** Live may pause for up to a window while stores stay behind.

**Test.** `TestStoresThatAreAllBehindGiveUpNoSiteThatIsStillThere`.
