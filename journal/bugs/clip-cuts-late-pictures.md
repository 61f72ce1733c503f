# A clip lacked its last pictures if a later encoder showed pictures later than the first

**Found by** a model-run test of encoders and players. After a change to a site with B-frames, ffmpeg gave 398 of 400 pictures.

**Cause.** The edit list's length was the sum of the samples' durations, without the later encoder's composition offset.

**Fix.** It runs until the last picture ends. On real processes H.264 and HEVC now give 400.

**Cost.** None.

**Test.** `TestAClipLastsUntilItsLastPictureHasBeenShown`
