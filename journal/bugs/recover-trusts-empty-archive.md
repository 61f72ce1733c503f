# `recover` took an unmounted archive's empty folder for its region's answer

**Found by** a model-run test of a rebuild. One region alone had archived 16 slots, and its packager started on an empty mount point. `recover` said that every region had answered,
and those slots became gaps for good.

**Cause.** A region that had nothing counted as heard, whichever archive it answered from.

**Fix.** Regions already note each other's archive ids, and a claim now says when it was made. A region that has had another archive counts as silent for a channel
until some archive has passed that time plus `max_source_skew`, since the old one can hold nothing later.

**Wrong guess.** To doubt an archive only while it is refilling. It is full as soon as it has copied the region that was behind.

**Cost.** One more field in a claim. An archive that is mounted again, and was itself made less than `max_source_skew` before the loss, is doubted too, until its region is named in `--without`.
It left [an older archive that hides a later one, a backup, and archives that are all unmounted](recover-trusts-remounted-archive.md).

**Test.** `TestARecoveryDoubtsANewArchiveUntilTheRecordingHasPassedItsStart`.
