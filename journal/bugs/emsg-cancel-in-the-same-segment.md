# A cancel in the same segment as its cue was ignored

**Found by** a model-run test of feeds on real processes, with `emsg` boxes. So was a move to an earlier time.

**Cause.** Every box was dated by its segment's start, and ties went by the splice's time.

**Fix.** A box is dated by its fragment, and a signal keeps its place among that fragment's boxes.

**Cost.** One more field in a signal.

**Test.** `TestALaterEventInOneSegmentIsTheNewerWord`.
