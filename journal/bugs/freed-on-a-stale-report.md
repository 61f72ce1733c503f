# Stores freed media on the last report of a region that had fallen silent, or that refused its media

**Found by** a model, in reading what the journal and the manual admitted.

**How it showed.** An archive that was lost together with its packagers still counted for all that it had reported. So did one that gave out indexes and refused media.

**Cause.** Silence put no report in doubt, and only viewers and `verify` ever read a segment back.

**Fix.** Packagers repeat their reports every 5 s, and one that is 12 s old frees nothing. The scrub reads one segment of each channel every 12 spans, and rewrites its object if it is damaged. A channel whose media cannot be read does not count.

**What failed.** A sample every six spans, on top of the indexes, made 1.09 to 1.14 reads for each channel and span, against a limit of one. In place of an index, it slowed the repair of damaged ones past what their test allows.
It now takes the place of every second comparison with another region.

**Cost.** When too few regions are in touch, stores also keep what those had reported, which is up to `retention` more. Indexes are compared with another region's half as often.

**Test.** `TestNothingIsFreedOnTheReportOfARegionThatHasFallenSilent` and `TestAnArchiveThatGivesIndexesAndRefusesMediaDoesNotCount`.
Three tests of the store had their regions report once and then wait. They now repeat the report, as packagers do.
