# A cue or a cancel in trailing pictures comes too late if sites without those pictures decide the sound (open)

**Found by** a model-run test of [the fix for trailing cues](cue-in-trailing-pictures.md), on real processes. The code before that fix does no better.

**How it shows.** Pictures trail the sound by 2.5 s, and carry the cues. One of two fed sites, or two of three, lose their pictures and keep their sound. A short break is then not listed, and a cancelled one can be.
A short break is also lost if the sound is a gap in its slots.

**Cause.** A site keeps the sound back only while its own encoder owes the pictures, and a gap waits for nothing.

**Tried.** A site without the pictures kept its sound back until a peer offered them, or every peer had said "no copy". When no site has pictures, that leaves the sound unsaved until the deadline,
and `TestSoundThatWaitsForPicturesIsNeverGivenUp` failed. It was taken out.

**Left to try.** Stores could tell each other which tracks their encoders owe, before the slot ends. That needs a new message.

**Tests.** `TestACancelInTrailingPicturesThatOneSiteAloneHasWithdrawsItsBreak` and `TestAShortBreakInTrailingPicturesIsListedThoughItsSoundIsAGap` are marked.
