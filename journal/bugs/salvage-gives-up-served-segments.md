# `archive salvage` gave up segments that a packager still served

**Found by** a model-run test of the fixes to the plan and to moves, on real processes.

**How it showed.** Every store lost its disk in the middle of a span. Six segments that one region still served were called lost, and answered 503 after its packager's restart.

**Cause.** Salvage asked stores and archives, and no packager.

**Fix.** A packager gives an operator what it has of a segment in memory or on its disk, under `/segments/.../held`. Salvage records such a segment, and `repair` restores one that was given up. A packager that does not answer is passed over, since its copies are only a cache.

**Cost.** One request to each packager for each segment that no store or archive has, also when `verify` meets one that was given up.

**Tests.** `TestSalvageRecordsWhatOnlyAPackagerStillHas`. `TestAnOperatorGetsOnlyWhatAPackagerHasItself` covers the packager's side. The finder's case passed in one run.
