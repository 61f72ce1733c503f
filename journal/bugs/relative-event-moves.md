# An `emsg` of version 0 moved if its encoder's segments were not the channel's

**Found by** a model-run test of outside encoders on real processes. By the same mistake, a cue in a later slot of a long segment was listed late.

**Cause.** Such a box counts from its segment's start, and was copied into a segment that starts elsewhere.

**Fix.** It is then rewritten as version 1. It counts from the last `styp`, once the run has sent two, since a stream may have one only at its start.

**Cost.** Four bytes for each such box.

**Tests.** `TestARelativeEventKeepsItsTimeWhereverItsSegmentStarts`.
