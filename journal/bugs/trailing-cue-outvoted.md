# A cue or a cancel in trailing pictures came too late if sites without those pictures decided the sound

**Found by** a model-run test of [the fix for trailing cues](cue-in-trailing-pictures.md), on real processes.

**How it showed.** Pictures trailed the sound by 2.5 s, and carried the cues. One of two fed sites, or two of three, lost their pictures and kept their sound. A short break was then not listed, and a cancelled one could be.
A short break was also lost if the sound was a gap in its slots.

**Cause.** A site kept the sound back only while its own encoder owed the pictures, and a gap waited for nothing.

**Tried.** A site without the pictures kept its sound back until a peer offered them, or every peer had said "no copy". When no site had pictures, that left the sound unsaved until the deadline,
and `TestSoundThatWaitsForPicturesIsNeverGivenUp` failed. It was taken out.

**Fix.** Stores tell each other which slots their encoders owe (`wire.Owing`). A site neither offers the lead's slot nor proposes its gap while it or a peer is owed another track's.
That ends when a site offers that track or two give it up, so the row is not held for long. One site's giving up is not enough: a site with no encoder does that while both others are still owed the slot.

**Measured.** The case that found it now lists the right breaks in all nine of its channels. On `794e05a` four were wrong.

**Cost.** A new message, which older stores skip. It is sent for channels of other encoders, when what is owed changes and every second.
While some sites lack a slot's pictures and another is owed them, its sound is decided with those, and not before.

**Left.** A cue still came too late if the one site that was owed its pictures [restarted just then](trailing-cue-lost-in-a-restart.md). So it did if [no peer knows that they are owed](trailing-cue-of-an-absent-site.md).

**Tests.** `TestACancelInTrailingPicturesThatOneSiteAloneHasWithdrawsItsBreak`, `TestAShortBreakInTrailingPicturesIsListedThoughItsSoundIsAGap`, `TestABreakInOneSitesTrailingPicturesIsListedWhoeverHasTheSound`
and `TestSoundWaitsForAPeersPicturesNoLongerThanTheirRowDoes`
