# A feed that changed its bit depth or chroma format was published as noise

A model-run test of feeds found it on real processes, with ffmpeg 5.1 and the newest. From a change such as 8 to 10 bits, every slot was complete and had green noise or wrong colours, until that site's ffmpeg ended.

**Cause.** ffmpeg may not rebuild its filters within a run, and the deinterlacer read the new frames in the first one's format. The encoder looked only for [a new size](feed-resized-fields-cropped.md).

**Fix.** The filters start with `scale`, the one filter that follows such a change, and it converts to the run's first size, format and matrix. The encoder reads from each keyframe all that says how
samples make a picture. At any change a second ffmpeg starts there, and takes over at the next slot. A new size of interlaced H.264 or HEVC no longer costs a slot.

**What failed.** The MPEG-2 decoder of 5.1 itself gives wrong colours after a new chroma format, and it drops a picture at a new size or shape, so there the slot is given up.
Scaling field by field crashed 5.1 on a steady feed of 486 rows, so it is used only where 4 divides the height.

**Sound.** At a new layout or sample rate both versions end with an error, so nothing wrong is made. AC-3 to E-AC-3, and MPEG layer 2 to 3, decode rightly. That was tried with ffmpeg alone.

**Cost.** One video slot in MPEG-2. The output for steady feeds kept its bytes in the forms compared, but for rounding in 10 bits of full range on 5.1.

**Since then,** [converting to the declared format](../converting-feeds.md) has replaced that fix.

**Test.** `TestAChangeOfVideoFormatIsFollowed`
