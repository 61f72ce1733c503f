# Chromium stopped in a clip where AAC changed from stereo to 5.1

**Found by** a model-run test of encoders and players. Chromium stopped at the change with a decoding error, in either direction. ffmpeg decoded all of the clip. Changes between mono and stereo played.

**Cause.** The clip described both layouts, as MP4 allows, but Chromium reads only a track's first description.

**Fix.** The track gets one description, that of its widest layout. This was first thought to take re-encoding. But each element of an AAC frame is coded by itself, so silent ones can be put around those
of a narrower frame (`slate.Widening`). Stereo becomes the front pair of 5.1, and mono its centre. They decode to the same samples as before.

Other codecs and layouts are [a bug of their own](clip-keeps-two-layouts.md).

**Cost.** About 20 bytes for each stereo frame.

**Test.** `TestAClipsSoundDecodesByItsFirstDescription`, and `TestAClipPlaysAcrossChangesOfItsSoundsLayout` in Chromium and ffmpeg.
