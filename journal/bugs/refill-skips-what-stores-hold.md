# A refilling archive skipped slots that only the stores had, and they then freed them

**Found by** a model-run test of the archive. With one region on a short retention, 12 of 12 segments of the other's outage answered 410 for good.

**Cause.** The refill began where the other regions' history did. Recording from the stores' floor cured that. Another form was left: an archive seeded from
such a region inherits its mark of expiry, and took that for a reason to lack the slots.

**Fix.** For the work that stores are told of, a mark counts only below their floor or beyond the region's own retention.

**Cost.** One more listing for each span that is mended or checked. Not measured.

**Test.** `TestAnArchiveSeededFromOneThatKeepsLessRecordsWhatTheStoresStillHave`, `TestWhatEveryRegionHasDeletedIsExpiredAndANewRegionStartsAfterIt`.
