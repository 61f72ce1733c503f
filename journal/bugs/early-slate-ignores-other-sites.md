# A slate before the first media ignored the init segments of other sites' encoders

**Found by** a model-run test of [the fix that names such a slate's format](early-gap-has-two-bodies.md). One site's encoder had sent a 5.1 init segment before the first gap. The slates were stereo all the same
in 5 of 6 channels, and ffmpeg decoded only those from the HLS recording.

**Cause.** The store that proposed a gap went only by its own site's encoder.

**Fix.** Failing that, it takes what another site has announced. On real processes ffmpeg then decoded all 750 frames, whichever one or two sites had sent an init segment.

**Cost.** None was seen. Announcements are not kept on disk, so a store that restarts before the first media goes without them until an encoder sends its init segment again.

**Since then.** One site's word [no longer counts](../declared-formats.md), and a lone encoder's format is declared.

**Test.** `TestAGapBeforeATracksFirstMediaFollowsALoneEncoderWhoseFormatIsDeclared`
