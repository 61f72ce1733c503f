# A primary that lost sound every few segments never gave way

**Found by** a model-run test of feeds on real processes. With a loss every 5 s, 9 of 12 segments had no sound.

**Cause.** Losses counted only if they were under two segments apart, and the backup fills no sound.

**Fix.** Three losses of sound within ten segments count too.

**Cost.** Such a primary returns up to ten segments later.

**Test.** `TestTheBackupTakesOverFromAPrimaryThatLosesSoundNowAndThen`.
