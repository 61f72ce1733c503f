# Losing the one region with the longest retention stopped live, though two others archived

**Found by** a model-run test of the disks.

**Cause.** The [fix for short retentions](short-retention-counts-as-archive.md) left those archives out of every count, including the last steps of a full disk.

**Fix.** Undone. Those steps counted a short archive for slots that had half of its retention left, which [lost saved segments](full-disk-trusts-short-archive.md).
The pause is now part of [limit 4](../../docs/promises.md#limits). A longer retention in two regions ends it, and [is safe](longer-retention-frees-expired-slots.md).

**Cost.** Live stops once the disks are full, until the region is back or the operator acts.

**Test.** `TestFullStoresLeaveNoSegmentToArchivesThatWillDeleteItEarly`.
