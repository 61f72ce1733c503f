# Four browser tests failed whenever their cluster was slow to start

**Found by** a full run of CI on a machine that other work had stalled, so that clusters took 12 s to start. Two tests of the slate failed in the same seconds, with players that ran out of media.

**Cause.** The rig already waits for the gaps of a late start to leave the live window. But the tests then looked there for the channel's first slots, which had left too.

**Fix.** The wait takes any later slot as well, and the test of manifests starts its range after those gaps. Neither changes a run that starts in time, or any limit.
The slate's tests are unchanged: a stalled machine stalls its players.

**Cost.** None.

**Tests.** `TestManifestsAsServed`, `TestAChangeOfRegionOnEveryRequestIsInvisible`, `TestSubtitlesComeAtTheRightFrame` and `TestPartsReachTheScreenSoonThroughFaults`.
