# A packager that restarted while another region was silent refused its own recordings for 5 s

**Found by** a model-run test of [an earlier fix](old-data-folder-cuts-notice.md), which brought it, in four restarts of four.

**How it showed.** One region's packager is paused and another's restarts. Requests for recordings that its own archive has hung for 5 s and got 503, while live and `/healthz` answered.

**Cause.** A packager asks the other regions for its retentions, for up to 2 s, before it takes up its archive. Until then its own archive refused reads, so they went to the silent region and waited out their time there.

**Fix.** Viewers read the archive once its claim is checked and its takedowns are known. Recording, deleting and serving other regions still wait for the answers.

**Cost.** None.

**Since then.** [The catalog](../archive-catalog.md) has replaced the notes and marks named here, and the tests show the same fault under it.

**Test.** `TestAPackagerReadsItsRecordingsAtOnceThoughARegionIsSilent`.
