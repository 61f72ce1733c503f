# The ffmpeg recipe kept a feed's first colours and aspect ratio

**Found by** a model-run test of feeds. After a change from SDR to HLG, or from 4:3 to 16:9, the pictures are stated as before until the script restarts.
`lockstep encoder` [follows both](feed-shape-and-colour-frozen.md).

**Cause.** ffmpeg writes shape and colour once, into the init segment, and the script does not read the feed.

**Tried.** Square pixels, and bars round pictures of another shape than 16:9. That followed every change of shape on ffmpeg 5.1. But it also puts bars round a steady feed of another shape,
which now fills the frame under a pixel shape of its own. `TestSitesAreLostInTurnAndReturnWithAnotherFFmpeg` then failed to read its pictures, and it was taken out.

Bars cannot work on every version either. ffmpeg 9.0 gives every frame the pixel shape that it found when it probed the feed. Bars then miss the change, and would wrongly be added when SD turns into HD.
With `-nofind_stream_info` it sees each frame's own, but then finds no sound in AAC LATM. For colour nothing was built: a new transfer function needs a new init segment, and so a new ffmpeg.

**Fix.** ffmpeg also copies the pictures to `ffprobe`, and the script starts it again when they state another shape or colour.

**Cost.** [A gap of a slot or two](recipe-restart-costs-slots.md) at every site for each such change, and a second decoding of the reference pictures.

**Since then.** The script no longer takes a feed, so its tests of that have gone.
