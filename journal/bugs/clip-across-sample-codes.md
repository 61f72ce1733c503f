# A clip across a change from `avc1` to `avc3`, or `hvc1` to `hev1`, had no pictures after it

**Found by** a model-run test of encoders and players. One site's encoder wrote `hvc1` and the others `hev1`. `clip` said "no gaps", and ffmpeg and Chromium showed 150 of 400 pictures, in 12 runs of 12.

**Cause.** Each init segment's description went into the track with its own code, and ffmpeg skips the samples of a code that is not the first's. [The earlier fix](clip-across-codec-change.md) took the codec to be what must match.

**Fix.** If any of a track's init segments has the in-band code, every description gets it. Such a clip's keyframes carried their parameter sets already. On real processes all four pairings now give 400 pictures, with the segments' checksums.

**Cost.** A clip that starts as `hvc1` and goes on as `hev1` is now `hev1` throughout, which some players do not open.

**Test.** `TestATracksDescriptionsHaveOneCode`
