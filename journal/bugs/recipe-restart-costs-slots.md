# With the ffmpeg recipe, a change of the feed's shape or colour costs a gap

**Found by** the model that made the script [follow such changes](recipe-keeps-first-look.md). Every site has the same gap. On a busy machine, 4 s of pictures were lost in each of four changes.
The few frames that ffmpeg encodes before `ffprobe` has spoken can end a slot in the old format.

**Cause.** The script ends ffmpeg and starts another. Nothing reads the feed in between, and the new one must probe it and wait for a keyframe.

**Why not in the script.** Converting within one ffmpeg [was tried](recipe-keeps-first-look.md), and failed. A fix needs a process that holds the socket and gives the new ffmpeg the feed from the keyframe that changed. `lockstep encoder` is such a process; none was written for the script.
That alone would leave the slot of the change, whose two halves have different init segments and cannot be joined.

**Closed** by withdrawing the script's feed mode, which did `lockstep encoder`'s job with more losses. The script now sends only a test picture.

**Test.** `TestTheScriptRefusesAFeedAndSaysWhatTakesOne`
