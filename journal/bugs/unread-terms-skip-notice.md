# A packager that could not read its archive's terms told the stores that a notice was over

**Found by** a model's reading of retention, and shown by a test, not on real processes.

**How it showed.** During a notice, `_archive/terms.json` is damaged and the packager restarts. It deleted nothing, but reported the file's shorter retention, on which the stores free the region's backlog.

**Cause.** Until the record is read, a packager records for the file's retention. A failed read did not stop its reports.

**Fix.** It reports nothing until it has read the record, and `status` says why. If the file keeps every channel for a day or more it still reports, since the stores count that as long as any.

**Not chosen.** Reporting for ever would have it copy all that the other regions keep.

**Cost.** With a retention under a day, a region with damaged terms does not count after a restart, until `archive confirm --retention`.

**Since then.** [The catalog](../archive-catalog.md) has replaced the notes and marks named here, and the tests show the same fault under it.

**Test.** `TestARegionThatCannotReadItsOldTermsDoesNotVouchForAShorterRetention`.
