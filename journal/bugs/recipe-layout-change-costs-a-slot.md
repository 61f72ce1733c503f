# A change of the sound's layout or rate cost a slot, through the ffmpeg recipe and in the feed encoder

**Found by** a model-run test of encoders and feeds, as what was left of [a worse bug](recipe-pads-sound-from-its-start.md). Broadcast sound goes from 5.1 to stereo at most ad breaks, at all
three sites at once, so the slot was a gap. The recipe lost its sound. The feed encoder's ffmpeg ended, so it lost the pictures too.

**Cause.** ffmpeg must build its filters anew, and drops what the old ones held. Before an AAC encoder they always hold part of a frame.

**Fix.** The first ffmpeg only mixes the sound to stereo at one rate, which holds no frame back. It pipes that, with its timestamps, to a second, which encodes it and never sees a change.

That showed a fault of ffmpeg 5.1: it scales the timestamp of the first MPEG audio frame at a new rate by the ratio of the rates. A filter puts it back.

**What failed.** `-downmix stereo` has AC-3's decoder mix down, so that the filters see no change. But a model-run test found that it makes 5.1 sound 6 to 8 dB quieter, and it was undone.

**Cost.** One more ffmpeg for each track of sound. The recipe's took 47 to 53 MiB of resident memory.

**Test.** `TestAChangeOfTheSoundsFormCostsNoSlotAndKeepsItsLevel`. It also holds the level to within 0.5 dB.
On real processes, AC-3 that changed its layout left a gap before and none after, through the recipe and the feed encoder. So did a new rate in the feed encoder.
