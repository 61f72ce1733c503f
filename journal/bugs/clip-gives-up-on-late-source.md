# A clip could not wait for a healthy channel whose source was over 30 s late

**Found by** a model-run test of the operator's tools, with a source that was 40 s behind.

**Cause.** The wait ended 30 s after the clip's end by the host's clock, whatever the channel did.

**Fix.** An overdue clip looks every 5 s at the newest segment that is listed, and gives up only once there has been no new one for 30 s.
The plan has a figure for how late a source is, but `clip --origin` has no plan.

**Cost.** An overdue clip reads a few more playlists. A channel that has yet to list its first segment shows no progress, and [still got 30 s](clip-misses-a-late-start.md), which is fixed too.

**Test.** `TestAClipWaitsForALateSourceWhileThatGoesOn`
