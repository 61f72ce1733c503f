# After a head end restarted, a channel had no sound until its timestamps caught up

**Found by** a model-run test of feeds on real processes. `ffmpeg -c copy` restarted with timestamps an hour lower. It sent sound at once, and pictures from the next keyframe, over 2 s later.

**Cause.** The fix for [old sound after a jump](old-sound-after-a-jump.md) forgot a sound's jump after 2 s. When the pictures then jumped, the sound was taken to have its own still to make, and was dropped.

**Fix.** The sound's jump is dated against the last picture before theirs, however long they were away. A sound that began after that picture has no jump to make. Nor has one that is over 10 s before the old pictures' end, which bounds any other such mistake.

**Cost.** None.

**Test.** `TestSoundThatJumpsLongBeforeItsPicturesComesBackWithThem`.
