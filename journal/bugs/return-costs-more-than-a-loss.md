# On busy stores, a site's return delays live more than its loss did

**Found by** the simulator. The test first allowed 50 ms, and was then [fitted to the runs](../a-sites-return.md).

**How it shows.** With stores 45% busy, the worst slot after a site's return is up to 90 ms later than the worst in its loss, for two sites of three. No slot is late by promise 5.

**Cause.** The returning store announced the last two windows of every channel to the packagers, which had long had them, and live rows waited behind those. The pair's own answers to it cost about as much time again, and still do.

**Fix.** It announces only the slots that were not yet overdue when it came back. With that and [the other changes of the time](../doing-less-when-behind.md), the return was at most 44 ms worse than the loss in 12 runs, of four seeds and each site.
That is the simulator's figure, in which one packager hears every store. At full size, returning stores kept their locks 80 to 90% busy for 25 s, and that was not run again.

**Tests.** `TestAReturningStoreAnnouncesOnlyTheNewestOfWhatItMissed`, and `TestASitesReturnDelaysLiveOnBusyStoresAboutAsMuchAsItsLoss` with its 50 ms.
