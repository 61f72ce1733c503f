# A restarted head end's first cue was placed by its old timestamps

**Found by** a model-run test of feeds on real processes. The break aired over the programme, or was lost.

**Cause.** A head end sends cues at once, and pictures from its next keyframe. Only a picture shows a jump.

**Fix.** A timed cue that comes while pictures have paused, or that is far from their time, waits for two more. If those bring a jump, it goes with the new timestamps, unless it suits only the old.

**Cost.** A cue that comes while pictures are being lost counts only once they are back.

**Test.** `TestACueBeforeARestartedHeadEndsFirstPictureGoesByItsNewTimestamps`.
