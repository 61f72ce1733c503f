# Chromium stops in a clip where AAC changes from stereo to 5.1 (open)

**Found by** a model-run test of encoders and players. Chromium stopped at the change with a decoding error. ffmpeg decoded all of the clip, and four players played the same range as a recording. A change to mono played.

**Cause.** The clip describes both layouts, as MP4 allows, but Chromium reads only a track's first description. Pictures carry their parameter sets in band for that reason, and AAC in MP4 has no place for its own.

**Not fixed.** One description would take re-encoding, which `clip` never does, and a browser plays only one of two tracks. Refusing the range, as at a change of codec, would take a right file from those who read it with ffmpeg.

**What to do.** For a browser, cut the clip in two at the change, or re-encode its sound.

**Test.** `TestAClipsSoundDecodesByItsFirstDescription` is marked.
