# Through the ffmpeg recipe, a change of the pictures' size cost a slot

**Found by** a model-written test for [the recipe's aspect ratio](recipe-keeps-first-look.md). The first picture of the new size was not shown in its own frame.

**Cause.** ffmpeg built its filters anew, and those move their first picture back to a slot that is over.

**Fix.** `-reinit_filter:v 0`. The scaler follows a new size or bit depth by itself.

**Since then.** The script no longer takes a feed, so its tests of that have gone.
