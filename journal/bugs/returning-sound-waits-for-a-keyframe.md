# Sound that came back stayed off air until the next keyframe, however far off

**Found by** a model's reading of [an earlier entry](feed-sound-that-starts-gaps-pictures.md), and shown in a unit test. With a keyframe every 10 s, one lost packet of sound could cost five segments of its track.

**Cause.** Every run started at a keyframe still to come, though sound needs none.

**Fix.** If the last keyframe is over 3 s old, a track that has no run [starts from the past](change-within-a-long-gop.md). Shorter groups are left alone, since a start holds the next back for 250 ms.

**Test.** `TestSoundThatReturnsWithinALongGroupDoesNotWaitForItsEnd`
