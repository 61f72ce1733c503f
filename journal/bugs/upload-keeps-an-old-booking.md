# After a booking changed, open streams and known init segments went by the old one

**Found by** a model-run test of outside encoders on real processes. Sound was published as a video track, and pictures of the wrong size or timescale got no refusal.

**Cause.** An upload kept the channel and the track's position from its start, and a store kept what it knew of a track by position. Before a channel starts, all of that may change.

**Fix.** Both go by the track's name, for as long as its kind, size and timing stay the same. Otherwise the upload ends with 412, and the store forgets what it had read.

**Cost.** None.

**Tests.** `TestAStreamFollowsItsTrackOrEndsIfThatIsRebooked`.
