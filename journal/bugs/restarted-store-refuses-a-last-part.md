# A store that had restarted refused the last parts of a segment in the old format

**Found by** a model, in reading what [an earlier fix](trailing-old-encoder-refused.md) left, and shown in a unit test. It was not run on real processes.

**How it showed.** Two sites change format, and the third site's store restarts before its encoder has finished the last segment in the old one. A part that came with its init segment got 412, so that segment could be a gap.

**Cause.** Ingest knew which format a site had been sending only by its last part, which is in memory.

**Fix.** The first init segment after a start is not refused by itself if it is the one that the store has saved for that run.

**Cost.** After a restart, an encoder in a wrong format may be refused once with its media, and not with its init segment.

**Tests.** `TestWithPartsOrASlateOnlyADeclarationChangesTheFormat` fails without the fix. `TestWithPartsOrASlateOnlyADeclarationChangesTheFormat` bounds the cost.
