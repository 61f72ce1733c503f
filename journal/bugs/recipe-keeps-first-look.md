# The ffmpeg recipe keeps a feed's first colours, and with an ffmpeg after 5 its first aspect ratio (open)

**Found by** a model-run test of feeds. After a change from SDR to HLG, or from 4:3 to 16:9, the pictures are stated as before until the script restarts.
`lockstep encoder` [follows both](feed-shape-and-colour-frozen.md).

**Cause.** ffmpeg writes shape and colour once, into the init segment, and the script does not read the feed.

**Built.** With ffmpeg 5 the pixels are always square, and pictures of another shape than 16:9 get bars. In MPEG-2 that decoder drops the last picture before the change, which costs its slot.

**What failed.** ffmpeg 9.0 gives every frame the pixel shape that it found when it probed the feed. Bars then miss the change, and would wrongly be added when SD turns into HD.
With `-nofind_stream_info` it sees each frame's own, but then finds no sound in AAC LATM. For colour nothing was built: a new transfer function needs a new init segment, and so a new ffmpeg.

**Tests.** `TestTheScriptFollowsAChangeOfShapeOrSize` is marked for the newest ffmpeg, and `TestTheScriptDoesNotPassHLGOffAsSDR` is marked.
