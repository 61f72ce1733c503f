# A second event track made the store refuse all SCTE-35

**Found by** a model tester, who sent timed ID3 beside the cues. No break aired.

**Cause.** All of a channel's event tracks shared one init segment, which the last sender replaced.

**Fix.** Each is kept under its path and run, up to 32. An upload is read with the one whose path is most like its own, since the plan does not name event tracks and templates give each upload another path.

**Test.** `TestAnotherEventTrackCostsNoCue`
