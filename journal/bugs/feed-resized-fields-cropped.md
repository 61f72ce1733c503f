# Interlaced pictures that changed their size were cropped or padded

A model-run test of feeds suspected this by reading. With ffmpeg 5.1 and the newest, a change of height alone gave complete slots with part of the picture, or with stray bytes below it.
On real processes every slot from the change on was published wrong.

**Cause.** ffmpeg may not rebuild its filters within a run, and was trusted to fail at a new size. Its deinterlacer fails only if the rows' length in memory changes. Progressive pictures pass it untouched.

**Fix.** The encoder reads the size from each keyframe's headers, and ends the run at a new one if the pictures may be interlaced.

**Cost.** Such a change costs a slot or two at every site, as other changes of size do.

**Test.** `TestAChangeOfSizeIsNeverShownWrongly`
