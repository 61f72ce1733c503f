# A cue that came before a new offset, and was due after it, missed its picture by the size of the step

**Found by** a model's reading of the code during a test of encoders and feeds, and shown in a unit test.

**Cause.** A cue was placed by the offset of the newest picture.

**Fix.** It is placed by the offset of the picture that it names. If the step repeats that picture, the cue goes with its second showing.

A cue for a picture that the step skips is [placed at the step](cue-for-a-skipped-picture.md). A cue that was heard before the new offset is [placed anew](cue-keeps-its-old-anchor.md).

**Cost.** None.

**Test.** `TestACueIsPlacedByTheOffsetOfItsPicture`.
