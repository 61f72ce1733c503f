# A hole in one site's sound was filled with silence, and published in place of two good copies

**Found by** a model-run test of real feeds. One site lacked 16 packets of sound, which the four-bit counter cannot show. Viewers got 380 ms of silence.

**Cause.** Only pictures had their timestamps checked. ffmpeg pads sound to keep it on the grid, and the cutter counts frames.

**Fix.** `mpegts.SoundMeter` reads the frames' headers, and holds what each unit plays against the next one's timestamp. A hole of a frame or more makes that sound's
slots short. Judging by the steps alone, as for pictures, would not do: a multiplexer puts any number of frames in a unit.
The first version judged each step by itself, and a second test found that timestamps with 11 ms of jitter then made most slots gaps. A long step is now netted against the short ones before it,
by a frame at most: with no such bound, a third test hid a hole behind a step back of 0.6 s.

**Cost.** A frame of sound that the feed itself lacks is now an explicit gap in the sound, where it was 24 ms of silence. A splice's remainder, under a frame, is still padded.

**Tests.** `TestSoundThatIsMissingShortensItsOwnSlotsAndNoPictures`, `TestJitterInTheSoundsTimestampsIsNoHole`,
`TestAStepBackInTheSoundsTimestampsHidesNoLaterHole` and `TestOneMissingFrameIsFoundInEveryCodec`.
