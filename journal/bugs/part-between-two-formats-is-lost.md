# A part is lost if it ends while two formats are on offer for its segment

**Found by** a model, in reading what [an earlier fix](format-changes-in-mid-segment.md) left, and shown in a test. It was not run on real processes.

**How it shows.** In a rolling change of format, sites offer a segment's first part in two formats. If that is still undecided when the next part ends, each site that knows of both calls its own part short. If all do, the segment is a gap.

**Cause.** Ingest keeps a part only if it fits every format that may yet be chosen.

**Fix.** Ingest keeps the part, and the stores' check chooses. Once a track with parts has had media, [only a declared change](../refusing-at-ingest.md#which-format) brings a second format, and it comes at a segment's start.

**Tests.** `TestAPartIsKeptWhileItsSegmentsFormatIsUndecided`, `TestWithPartsOrASlateOnlyADeclarationChangesTheFormat`.
