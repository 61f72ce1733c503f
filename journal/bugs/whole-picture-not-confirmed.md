# Some rare pictures cannot be confirmed as whole before a splice (open)

**Found by** the model that wrote [the check](splice-after-a-full-packet.md), by reading it. The check is needed at one splice in 184, and only if pictures state no length.

**Cause.** It takes two kinds of whole picture for cut, so every site has a gap up to the next keyframe. The input stays in files that `status` names.

- HEVC that `media/hevc` does not read: that with an extension to its parameter sets, or with padded slices. Main, Main 10 and plain 4:2:2 are read.
- H.264 whose bottom right corner has one value in all planes, as exact mid-grey does. It looks like a block that was never decoded.

**Not built.** Decoding the whole group into buffers of known content would settle both. ffmpeg's command line gives no control of those.

**Test.** `TestAWholePictureWithAGreyCornerIsNoLoss` is marked.
