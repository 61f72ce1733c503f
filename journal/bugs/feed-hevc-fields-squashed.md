# Interlaced HEVC was published at half its height

A model-run test of feeds found it on real processes, with ffmpeg 5.1 and the newest: a 4:3 feed was published as 8:3 in every slot.

**Cause.** HEVC codes each field as a picture, and states the pixel shape of the frame. ffmpeg gives each as a frame, and the track kept that shape.

**Fix.** The encoder reads `field_seq_flag`, halves the pixel's width, and keeps the fields from the deinterlacer. The flag alone would not do: x265 also sets it on whole frames, and on fields whose pixel
already makes up for the rows. So a picture counts as a field only if it is also wider than 2.4:1.

**Cost.** None. Fields are scaled and not woven, so a track at the fields' rate may twitter by a row of the feed.

**Test.** `TestHEVCFieldsKeepTheShapeOfTheirFrames`
