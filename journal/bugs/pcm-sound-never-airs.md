# A feed whose first sound was PCM had none, and its pictures were late

**Found by** a model-run test of feeds on real processes, with SMPTE 302M.

**Cause.** ffmpeg probes such a stream for 2,500 packets. Each run was ended as too slow before its first frame, and the stores waited for the sound that it owed.

**Fix.** Sound in a private stream is probed for four packets. Its descriptor names the codec.

**Cost.** None.

**Test.** The PCM case in `internal/encoder/transcoder/forms_test.go`.
