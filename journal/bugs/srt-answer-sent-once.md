# An SRT call failed if the listener's one answer was lost

**Found by** a model's reading of the SRT library. With a relay that lost that packet, ffmpeg's call failed, and the feed came only with a second call.

**Cause.** gosrt 0.14.0 ignored a repeated handshake from a caller that it had accepted.

**Fix.** gosrt 0.19.0, which sends its answer again.

**Test.** `TestAnSRTCallSurvivesTheLossOfItsAnswer`
