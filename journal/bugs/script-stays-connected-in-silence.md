# The ffmpeg script stayed connected while its feed was silent, so live paused

**Found by** a model that looked for a way to close [silent-source-pauses-live](silent-source-pauses-live.md).

**Cause.** The script gave its input an `rw_timeout` of 5 s, which ffmpeg ignores for UDP. ffmpeg 5.1 was still waiting 18 s after the last packet. Stores take an encoder that is silent and connected for a stalled one.

**Fix.** A UDP feed has a `timeout` of 3 s. ffmpeg then ends, which closes its uploads, and the script starts it again at the feed's next packet.

**What failed.** The first form gave up if ffmpeg failed once after the feed was back. A model-run test with a GOP of 2 s saw that at 7 of 12 returns, when the probe ended before a keyframe. It now tries ten times.

**Not chosen.** Ending ffmpeg when no picture has come out of it for 3 s. That would also end one that is only starved, or waiting for its store, with the media that it holds.

**Cost.** After a silence of over 3 s, ffmpeg probes the feed again, which takes about a second for each try.

**Since then.** The script no longer takes a feed, so its tests of that have gone.
