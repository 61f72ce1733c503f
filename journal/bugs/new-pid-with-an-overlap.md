# A stream that moved to a new PID with an overlap was never taken

**Found by** a model-run test of feeds on real processes. The track was a gap from then on, even after restarts.

**Cause.** Every stream that had been listed beside a track's own was barred from it.

**Fix.** One that is added later with the same label is not barred, and is left out of the voters' record of those that are. The track takes it when its own leaves the programme.

**Cost.** A commentary with the main sound's label [cannot be told from a move](same-label-is-taken-for-a-move.md).

**Tests.** `TestAStreamMayMoveToANewPIDWithAnOverlap`.
