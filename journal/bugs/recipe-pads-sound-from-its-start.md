# A change between stereo and 5.1 made the ffmpeg recipe pad silence from its start

**Found by** a model-run test of encoders and feeds. A change after 1,000 s cost 11 slots of sound or more at all three sites, and 2,418 MiB in each ffmpeg.

**Cause.** ffmpeg builds its filters anew when the sound's layout or rate changes. `aresample` found the grid of frames by padding from the slot in which the script began, and did so again.

**Fix.** The filters find the grid from their own first frame, which is moved back onto it and dropped as padding.

**What stayed.** A change of layout or rate still [lost a few frames](recipe-layout-change-costs-a-slot.md). `-reinit_filter 0` was not taken, since it ends ffmpeg and costs the pictures too.

**Since then.** The script no longer takes a feed, so its tests of that have gone.
