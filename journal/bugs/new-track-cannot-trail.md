# A track that a change of ladder started lost its first slot if it trailed

**Found by** a model-run test of outside encoders. With pictures 4 s behind the sound, the new track's first slot got 200 at all three sites and was a gap. At 2.5 s it lost that slot's ad break.

**Cause.** A track that has not been heard is waited for 2.5 segments. That time ran from the channel's first upload, and so had long run out.

**Fix.** It runs from when the channel reaches the track's first slot. A track that trails by more [still loses slots](trailing-track-loses-first-slots.md).

**Cost.** If a new track never comes, its first gap is listed up to a segment later, as at a channel's start.

**Test.** `TestATrackThatAChangeStartsHasAsLongToTrailAsOneThatOpensTheChannel` fails without the fix. On real processes the tester's case no longer has those gaps.
