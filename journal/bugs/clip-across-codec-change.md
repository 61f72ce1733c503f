# A clip across a change of codec reported no gaps, and had no pictures after the change

**Found by** a model-run test of viewers, whose encoders went from H.264 to HEVC. ffmpeg decoded 200 of the clip's 400 pictures, and logged no error.

**Cause.** Each init segment became one more description in a single track. That works within a codec, but ffmpeg skips the samples of another.

**Fix.** `clip` refuses such a range before it writes, and names the times at which to cut it in two. A second track was not tried: players show only one.

**Cost.** Such a range takes two clips.

**Test.** `TestAChangeOfCodecIsRefusedWithItsTime`
