# A change of bitrate rewrote a published Period, and filters ignored it

**Found by** a model-run test of viewers and outputs.

**Cause.** A bitrate was only in the plan. The MPD took the highest of the listed slots, and a filter took the track's first.

**Fix.** The presentation record has the bitrates in force, once any has changed. So a Period starts there in every form, even at a packager that has missed the change,
and a filter judges each segment by its own record. Where a track fails, the output treats it as ended.

**Not chosen.** Cutting Periods by the plan would move a published Period at a packager that hears late. Filtering by the highest planned bitrate would withdraw listed segments as soon as a change was booked.

**What failed.** Merged with the withholding of keyless tracks, the fix let two tracks share a cached verdict behind the live window.
A model-run test of the fix found that, and `TestATrackDoesNotShareItsNeighboursVerdictBehindTheWindow` shows it.

**Cost.** A field at the end of the record, which older releases skip. A record without a changed bitrate keeps its bytes.

**Tests.** `TestNoHistoryRewritesAManifestOrListsWhatIsNotServed`, `TestABitrateFilterGoesByEachSegmentsOwnBitrate`, `TestARecordHasBitratesOnlyFromTheirChange`.
The first also caught the fix listing a filtered track's slate on a channel with parts.
