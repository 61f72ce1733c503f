# An ffmpeg that falls 15 s behind is ended, and the slots that it owed are lost (open)

**Found by** `test/inputs` on saturated processors. Encoders logged that ffmpeg could not keep up, and one story lost six slots of sound in a row, from a feed that was whole at every site.
Where only two sites' sound was so far behind, the third's aired though it was of another programme.

**Cause.** The encoder takes such an ffmpeg for stuck, whether or not it still makes frames. The input that was queued for it goes with it.

**Not fixed.** An ffmpeg that makes frames could be kept. But while it trails, its site has no live copy, which a new one would bring sooner. Both need one run for the backlog beside one for the live slots, on processors that are already short. That was not tried.

**Test.** `TestSoundWhoseFFmpegIsStarvedForAWhileLosesNoSlot` is marked. It fails if 12 s cost any slot, or if more are lost than ffmpeg was starved for.
