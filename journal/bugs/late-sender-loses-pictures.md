# A sender that stalled and stayed late lost its pictures up to a keyframe

**Found by** a second reading of pushes. On starved processors a live ffmpeg fell behind, and its channel had a gap although it conceals.

**Cause.** A feed that settles over 2 s later than before begins a new time base, though its timestamps run on. The runs ended there, and the next could start only at a keyframe.

**Fix.** A feed that conceals keeps its past across such a change, and the new anchor's runs start from a keyframe before it. They make their first slot from its start, so up to a segment is shown twice.
Three pushes to a cluster were delayed by 3 s in mid-stream, in one run each way:

| Track | Pictures lost before | After | Shown twice |
|---|---|---|---|
| Encoded, with a keyframe every 250 | 267 | 0 | 29 |
| Encoded, with one every 60 | 14 | 0 | 12 |
| Copied | 60 | 0 | 0 |

**Test.** `TestASenderThatStallsAndStaysLateLosesNoPicture`.
