# A short loss of sound alone was a gap, though the backup had the slot

**Found by** a model-run test of feeds, which dropped 0.3 s of the primary's sound at every site.

**Cause.** The other input fills only slots of which the active one makes no track. That [gave way](lacking-track-waits-for-the-switch.md) only once a sound had been silent for 2 s.

**Fix.** As soon as a counter or a timestamp shows a loss of sound, the active input leaves all tracks to the other until its next keyframe, if the other has them and has come unbroken.

**What failed first.** If the backup then broke off too, the slot lost its pictures, in 13 of 45 stories. The active input now makes them after all, from what it has kept.

**Cost.** Such a loss shows the backup's pictures for a segment or more, even if the backup turns out to lack the same sound.

**Tests.** `TestTheBackupFillsAShortLossOfSoundAlone` fails without the fix, and `TestALossOfSoundCostsNoPicturesThoughTheBackupFailsToo` guards the other side. `TestTheBackupTakesOverFromAPrimaryThatLosesSoundNowAndThen` no longer allows gaps.
On real processes, the loss was filled, and one at a single site did not show.
