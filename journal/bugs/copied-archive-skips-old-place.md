# An archive that was copied before its move never got what was recorded in between

**Found by** a model-run test of [the fix for moved archives](moved-archive-leaves-recordings-behind.md). What only that region had recorded since the copy answered 503, though it lay whole in the old place.

**Cause.** A copy brings the archive's id with it, and `lookAtFormer` took an old place with the same id for the archive itself.

**Fix.** An old place is read whatever its id. That costs some needless reads if it is the same folder under another name.

**Test.** `TestAMovedArchiveGetsWhatOnlyItsOldPlaceHas` copies the id in one of its runs, and fails without the fix. The first case passes on real processes.
