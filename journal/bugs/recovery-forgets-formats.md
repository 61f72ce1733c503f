# After every store's disk was lost, slates went back to a track's first format

**Found by** a model-run test on real processes.

**How it shows.** A channel with a slate and no declared format changed from H.264 and stereo to HEVC and mono, and then lost its input. All three stores lost their disks, and the packagers restarted.
After `lockstep recover`, its slates were H.264 and stereo, in both regions alike, where those before were HEVC and mono. Players cannot cross that change.
Each slate was listed under its own init segment, and nothing that had been archived changed.

**Cause.** The archives have the presentation record, but `recover` told the stores only how far they reach. With no record, a gap is like the track's first media, until media is decided again.
A declared format was kept. So was an undeclared one when the packagers kept running, since the stores recalled outcomes from them.

**Closed.** `recover` reads the record that the last archived slot names, and gives it to each store before the order to recover. The records go in calls of their own, a hundred at a time,
so that thousands of channels cannot make the order too large or too slow. A record that no region can read holds nothing up.

A format that began in the last archived slots [can be missed](recovery-misses-the-newest-format.md).

**Tests.** `TestAGapNamesItsFormatAfterEveryStoreHasLostItsDisk`, `TestARecoveryFindsTheLastRecordInAnyRegionThatHasIt`, `TestRestoredStoreWaitsForBothPeersOrAnOperator`. The fix was not run on real processes.
