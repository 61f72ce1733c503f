# With parts, a rolling change of format cost a segment if the old encoder trailed

**Found by** a model-run test of [the fix that puts a new format on air at a segment's start](format-changes-in-mid-segment.md). With parts of 0.5 s, the second site changed in mid-segment and the third
trailed by 0.6 to 0.8 s. Its last part of that segment got 412, and the segment was a gap, in 5 of 6 channels.

**Cause.** The next segment's first part was decided by then, so the new format was on air. Ingest let an encoder finish its segment only if it was outvoted, and not if it differed from what is on air.

**Fix.** It may finish in both cases. An init segment in the format of the site's last part is not refused by itself, since it may come in the request of such a part.
On real processes, three of three such changes then had no gap.

**Cost.** An encoder that stays in the old format is refused with its media, and not with its init segment. A store that has restarted needed [a fix of its own](restarted-store-refuses-a-last-part.md).

**Tests.** `TestWithPartsOrASlateOnlyADeclarationChangesTheFormat`. `TestWithPartsOrASlateOnlyADeclarationChangesTheFormat` bounds the cost.
