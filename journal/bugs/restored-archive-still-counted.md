# An archive that was restored from a backup went on counting for slots that it lacked

A model found it by reading the store. It was not shown on real processes.

**Cause.** A backup has the archive's id, and both the store and the packager kept the highest report for an id.

**Fix.** The packager reports what its archive holds now. The store lowers a region's report when a packager's word goes back, or is
its first since the store started. Taking every report as it came would swing between a channel's two homes.

**Cost.** After a packager's restart, expiry may wait for the next report. Not measured.

**Test.** `TestAnArchiveThatIsRestoredCountsOnlyForWhatItHas`, `TestWhatAnArchiveHasLostIsNoLongerReported`
