# A packager that was short of processors refused even a few rewinds

**Found by** a model, in measuring [an earlier fix](rewinds-refused-after-a-pause.md). Up to 305 of 864 reads of listed segments got 503.

**Cause.** While its event loop was behind, a packager refused every segment outside the live window. It also fetched only two at a time, and refused the rest at once.

**Fix.** Those reads now wait for their turn. A busy server lets in 100 a second and queues 500, and a fetch waits 2 s for one of the two places. Beyond that it still refuses them, since live viewers come first. The first measurement was not repeated.

**Cost.** Up to 100 more reads a second, at low priority, on a packager that is overloaded.

**Tests.** `TestABusyServerTakesABurstOfRewindsInTurn` and `TestUnderOverloadRewindsKeepASmallShareAndLiveReadsAll`
