# A clip across some changes of audio layout has two descriptions

**Found by** the model that fixed [the same for stereo and 5.1](clip-across-layout-change.md). Chromium reads only the first description, so it will probably stop at the change. That was not tried.

**Cause.** Narrower frames can be padded with silent channels only in AAC-LC, and only if their layout is part of the widest. That leaves HE-AAC, Dolby and pairs such as 5.1 and 7.1.

**Tried.** Making 7.1 of 5.1 by adding a silent pair at each frame's end. ffmpeg refused all 48 frames, since that pair must come before the LFE. To find that place, the frame's Huffman codes would have to be parsed.

**Not fixed.** Dolby codes a frame's channels together, so it would need re-encoding, which packagers do not do. Refusing such a clip, as one [across a change of codec](clip-across-codec-change.md) is, would take it from those who read it with ffmpeg. For a browser, cut it in two.

**Closed** by refusing such a clip, with the place to cut it, unless `--mixed-layouts` asks for it.

**Test.** `TestSoundThatNeedsTwoDescriptionsIsRefusedUnlessAskedFor`
