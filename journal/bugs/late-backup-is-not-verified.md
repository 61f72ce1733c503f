# A backup that was copied in after the packager had started was served, but never verified or copied

**Found by** a model-run test of the archive. `verify` exited with 0 on a damaged object that viewers were given.

**Cause.** A new archive marks the past that nobody has as expired, and everything trusted the mark over the objects.

**Fix.** The mark now says only that absence is no loss. `verify` and `list` read what lies below it. While the retention would keep those slots, packagers look
for them in every region.

**Cost.** One listing in each region for a channel and span, but only where such a mark exists. Lengthening a retention now copies back what other regions still
have.

**Test.** `TestABackupThatComesLateIsVerifiedRepairedAndCopied`, `TestTheListGoesByTheObjectsThatAreThere`.
