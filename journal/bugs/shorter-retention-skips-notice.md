# A mistyped retention lost recordings at once, and other regions answered 410, though it was to wait a day

**Found by** a model-run test of the archive, in two runs of two.

**How it showed.** Two regions kept 20 s. The third kept for ever and was down, so the stores had its backlog. A file shortened its retention and was changed back 15 s later.
The stores had freed the backlog, and 52 s were lost. With no fault at all, the same file made another region answer 410 for a range that the third still served.

**Cause.** Only a region's own deleting knew of the notice. Its reports and mending, the stores' counting, and other regions' answers all went by the cluster file.

**Fix.** A region records, mends and reports for the retention in force. A store saves the longest retention that each region may have in force, lowers it only on that
region's report, and frees a slot only if the archives suffice by that too. A packager reads the other regions' records after each new file, and until they agree with it.

**Wrong guesses.** A day's timer in the stores: a region that is away starts its notice only when it returns. One count by the longer of the two retentions:
if one region is lengthened and another shortened, no archive passes for a day. Taking a region that has never answered to keep for ever: nothing would expire for viewers while it is away.

**Cost.** One more field in a store's record of archives. Shortening the retention of a region that is down no longer lets the stores go on; taking it out of the file does.
Three small reads of a region every few seconds while its notice runs.

A packager of an older release still goes by the file alone. [An emptied store and a removed channel](new-store-skips-notice.md), and
[a packager that starts while the region is down](gone-while-kept-abroad.md), were mended later.

**Tests.** `TestWithNoCatalogAShorterRetentionCountsOnceItsRegionHasSaidSo`, `TestARegionVouchesForItsOldRetentionWhileAShorterOneWaits`, `TestNoRegionCallsGoneWhatAnotherKeepsUnderNotice`.
