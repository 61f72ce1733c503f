# A track that a change of ladder started lost its first slot if it trailed

**Found by** a model-run test of outside encoders. With pictures 4 s behind the sound, the new track's first slot got 200 at all three sites and was a gap. At 2.5 s it lost that slot's ad break.

**Cause.** A track that has not been heard is waited for 2.5 segments. That time ran from the channel's first upload, and so had long run out.

**Fix.** It runs from when the channel reaches the track's first slot. A track that trails by more [still loses slots](trailing-track-loses-first-slots.md).

**Cost.** If a new track never comes, its first gap is listed up to a segment later, as at a channel's start: 5.3 to 5.7 s after the slot's end against 3.5 s, and 6.4 to 6.7 s if encoders take 1.2 s.

**Test.** `TestATrackThatAChangeStartsHasAsLongToTrailAsOneThatOpensTheChannel` fails without the fix. On real processes the tester's case no longer has those gaps.
