# Full stores left segments to archives that were about to delete them

**Found by** a model-run test of the archive. With the long-keeping region down, segments were in one place once the other region's retention had passed.

**Cause.** The [fix for a pause](longest-region-down-stops-live.md) counted a short archive while it had half of its retention left, in the hope that the other region would be back by then.

**Fix.** A full disk weighs archives as the floor does.

**Wrong guesses.** Counting short archives only as a pair. Both then delete the segment, and it is nowhere. Making them keep it until the other region is back would
break the retention, which may be a matter of rights, and only fill their disks instead.

**Cost.** Availability. While the only region that keeps a day or more is down, live stops once the disks are full. The operator can lengthen two other regions' retention,
or take the region out of the file. All retentions of a day or more still count as equal.

**Tests.** `TestFullStoresLeaveNoSegmentToArchivesThatWillDeleteItEarly`, `TestStoresFreeOnlyWhatStaysInTwoPlacesForAsLongAsTheFileWants`.
