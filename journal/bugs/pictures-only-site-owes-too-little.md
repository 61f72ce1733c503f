# A short restart lost a trailing break if the site with the pictures had no sound

**Found by** a model-run test of [the fix for a restart](trailing-cue-lost-in-a-restart.md). One site alone had pictures, 2.7 s behind the sound and with the cues, and had no sound. Its store was down for 0.3 s.
That slot's pictures were published without their break 11 times of 12, if the kill fell in about 200 ms of the slot.

**Cause.** What a site is owed ends two segments past its own clock. With no sound that follows the trailing pictures, so its last word stopped short of the slot that was being made.

**Fix.** A store that hears a range which ends about now extends it to two segments past its own clock. It leaves one that ended over a segment ago, which is a backlog's or trails by too much to be listed.

**Not built.** Taking the range to have no end. After that site's death, every slot's sound would wait for pictures that no site has.

**Measured.** On real processes, restarts of 0.3 s and of 2.5 s each lost 6 of 6 such breaks before, and none after. With that site killed for good, with its pictures stopped, and with no pictures at any site, the worst lag was 4.9 s with the fix and without.

**Cost.** If that site dies, the sound of up to three more slots is decided with the gap in their pictures, as it is when the site has sound. No row is listed sooner than that.

**Tests.** `TestABreakOutlivesARestartOfASiteThatHasOnlyTrailingPictures` fails without the fix. `TestSoundDoesNotWaitForASiteWhosePicturesCannotComeInTime` guards its bounds.
