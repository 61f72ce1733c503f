# A change of a track that an output leaves out divided its recordings

**Found by** a model's reading, and confirmed by a test. ffmpeg plays only one Period of an MPD.

**Cause.** Periods were cut before the filter was applied.

**Fix.** Recordings, `start=` MPDs and an output's own window compare only the tracks that the output has in each slot. The usual live window is [a bug of its own](filtered-track-starts-a-live-period.md).

**Cost.** None.

**Test.** `TestAChangeOfATrackThatAnOutputLeavesOutStartsAPeriodOnlyInItsLiveMPD`
