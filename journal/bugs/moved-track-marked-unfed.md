# After a move, gaps of a track that had had media were listed as H.264 and stereo

**Found by** a model-run test of [the fix that names a format for early gaps](early-gap-has-two-bodies.md). Channels of HEVC and 5.1, with no slate, moved to other stores. Gaps in a new store's first slots
were listed as `avc1` for good, in 6 of 6 channels. `794e05a` listed them rightly.

**Cause.** A new store has no outcomes from before its seat. It took knowing of no media for there having been none, and marked its gaps `Unfed`.

**Fix.** A store marks none while it lacks an outcome of slots that it did not sit for, above its floor. On real processes, five channels that moved then listed every gap as HEVC.

**Cost.** On a track that has truly had no media, such gaps named no format, [until peers said so](early-gap-after-a-move.md).

**Test.** `TestAGapAfterAMoveNamesTheFormatOfTheMediaBeforeIt`
