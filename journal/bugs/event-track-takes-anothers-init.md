# SCTE-35 was still read with another event track's init segment

**Found by** a model tester, who tried other forms of [a second event track](second-event-track-loses-cues.md). Every upload of cues got 400, and no break aired.

| The other track | Cause | Fix |
|---|---|---|
| It sent its init segment with each upload, as `id3-12.cmfm`. | The shared segment number counted for as much as the track's name. | Words count before numbers, and `scte` before all. |
| It had done so 32 times. | Each path took a place, and the oldest went. | One that a newer one repeats goes first. |
| The templates had no separator, as in `scte12.cmfm`. | No word was shared, so the newest was taken. | The longer common start breaks a tie. |

**Cost.** None that we know of. The match still goes by names, so a folder for each track is the surest.

**Tests.** `TestNeitherAnotherEventTrackNorARestartCostsACue` and `TestATrackThatRepeatsItsInitSegmentDisplacesNoOther`
