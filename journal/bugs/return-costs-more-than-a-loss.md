# On busy stores, a site's return delays live more than its loss did (open)

**Found by** the simulator. The test first allowed 50 ms, and was then [fitted to the runs](../a-sites-return.md).

**How it shows.** With stores 45% busy, the worst slot after a site's return is up to 90 ms later than the worst in its loss, for two sites of three. No slot is late by promise 5.

**Cause.** Not traced. The two stores that stayed answer for all that the third has missed, beside their live work.

**Test.** `TestASitesReturnDelaysLiveOnBusyStoresAboutAsMuchAsItsLoss` has its 50 ms again, under the mark. Over 100 ms it fails outright.
