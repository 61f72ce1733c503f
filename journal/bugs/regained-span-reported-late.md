# A span that had come back could be lost unnoticed for a day

**Found by** a model's reading of [an earlier fix](second-loss-passes-for-expiry.md). A span that a late hold had saved, or a backup restored, played again. If it was lost before the catalog heard of it, viewers got 410 and nothing was reported.

**Cause.** The catalog takes such a report only once the region has caught up with the hold, which is after the visit that the hold causes. An archived channel then waited for its turn in a round that can take a day. A report was also sent only once.

**Fix.** A channel with such spans is visited as soon as its region has caught up. Any packager that reads one for a viewer looks through the channel at once. A report is repeated until the catalog has it, even if its spans are lost meanwhile. And every archived channel is due again after 12 hours.

**What no node can know.** A backup that is copied in and lost again before any packager has read it leaves the same disks and messages as one that was never copied. The first run would need 503 and the second 410. The same holds if the only packager that read it dies before it reaches the log.

**Cost.** One more visit after a late hold, and one listing for such a read. A packager with over 21,600 archived channels visits them more often.

**A second reading,** by a model that did not write the argument, found that it holds.

**Tests.** `TestASpanThatALateHoldSavesIsVisitedOnceTheLogWouldTakeItsReport` and `TestARestoredSpanThatAViewerHasPlayedIsOwedThoughItIsLostBeforeTheLogHears`
