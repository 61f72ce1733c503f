# Most of a filler segment was published as programme on a channel with parts

**Found by** a model-run test of ingest.

**Cause.** The brand `slat` marked one slot's worth of frames, and there a slot is a part.

**Fix.** It marks a whole segment, or all up to the next `styp` from an encoder that gives each segment one.

**Cost.** None.

**Test.** `TestFillerLastsForTheWholeOfItsSegment`.
