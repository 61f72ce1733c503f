# A brief return of the other input made gaps in the one on air

**Found by** a model-run test of [an earlier fix](lacking-track-waits-for-the-switch.md), which caused it. The input on air lacked one sound, and the other came for about a second. Two segments lost every track.

**Cause.** The active input gave up its slots at the other's first picture, though that had no keyframe to make them from. It never went back for them.

**Fix.** It yields only to an input that has come unbroken since a keyframe before those slots. If that one breaks off, it makes the open slots from the frames that it has kept.

**Cost.** After the other input returns, the missing sound stays a gap for some seconds more.

**Test.** `TestNoPicturesAreLostWhileTheOnlyInputWithSoundComesAndGoes` fails without the fix.
