# A copied HEVC track lost its recovery points and active parameter sets

**Found by** a model's second reading of [the fix for short SEI messages](short-vendor-sei-stops-hevc.md), on real processes. No release had it.

**How it showed.** x265 sent a feed with `hrd` and `idr-recovery-sei`. The 13 copied segments had none of those two messages, where the build before had 13 of each. The pictures were the same.

**Cause.** A message that is too short for its kind is taken out, and the least size of both was given as two bytes. Their usual forms have 3 and 8 bits.

**Fix.** It is one byte. ffmpeg 5.1 and 9.0 take both as x265 writes them. Active parameter sets with bad contents end ffmpeg at either size, as they did before.

**Test.** `TestFFmpegGetsNoSEIThatItMightRefuse`.
