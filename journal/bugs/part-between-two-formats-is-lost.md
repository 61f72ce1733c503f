# A part is lost if it ends while two formats are on offer for its segment (open)

**Found by** a model, in reading what [an earlier fix](format-changes-in-mid-segment.md) left, and shown in a test. It was not run on real processes.

**How it shows.** In a rolling change of format, sites offer a segment's first part in two formats. If that is still undecided when the next part ends, each site that knows of both calls its own part short. If all do, the segment is a gap.

**Cause.** Ingest keeps a part only if it fits every format that may yet be chosen.

**Not tried.** Keeping it, and leaving the choice to [the stores' later check](two-formats-in-one-segment.md). Stores of `1de96a6f` make no such check, and ingest also compares delays.

**Test.** `TestAPartIsKeptWhileItsSegmentsFormatIsUndecided` is marked, and fails if a later part is lost too.
