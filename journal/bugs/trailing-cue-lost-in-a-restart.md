# A short restart of the only site with trailing pictures published them without their break

**Found by** a model-run test of [the fix for trailing cues](trailing-cue-outvoted.md), in 6 of 6 runs with restarts of 0.2 to 1 s.

**Cause.** The other sites kept the sound back only while that site was in reach and repeated that it was owed the pictures. After a restart it says nothing until its next upload.
The cue's own message could also be lost while the offer of the pictures, which ends the wait, was not.

**Fix.** A site's last word on what it is owed stands through its silence. The wait still ends when any site has the pictures, or two give them up.
While the lead's slot is undecided, cues also go ahead of what a site says of its other tracks, if its encoder makes no statements.

**What failed.** Waiting 1750 ms for a site that is out of reach. On real processes, a restart of 2.1 s still brought the pictures without their break.

**Measured.** Five restarts of 0.2 to 3 s on real processes listed the break in all of three channels. With that site killed for good, the worst lag was 4.9 s with the fix and without.

**Cost.** If that site is dead, the sound is decided with the gap in the pictures, and not before. No row is listed sooner than that. Cues are sent more often.

**Tests.** `TestABreakInTrailingPicturesOutlivesARestartOfTheOneSiteThatHasThem` and `TestABreakInTrailingPicturesIsListedThoughItsOwnMessageIsLost` fail without the fix.
`TestSoundWaitsForAPeersPicturesNoLongerThanTheirRowDoes` demanded that the sound be decided a slot after that site's death, which is this bug. It now demands, at every tick, that the sound is never decided after the pictures.
