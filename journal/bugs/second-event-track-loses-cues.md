# A second event track made the store refuse all SCTE-35, and so did a restart

**Found by** a model tester, who sent timed ID3 beside the cues. No break aired. Nor did one after a rolling restart, from an encoder that sends its init segments once.

**Cause.** All of a channel's event tracks shared one init segment, which the last sender replaced. It was kept only in memory.

**Fix.** Each is kept on disk under its path and run, up to 32. An upload is read with the one whose path is most like its own, since the plan does not name event tracks and templates give each upload another path.

**Test.** `TestNeitherAnotherEventTrackNorARestartCostsACue`
