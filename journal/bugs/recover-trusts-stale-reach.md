# `recover` trusted an empty mount point on the word of a packager's stale note

**Found by** a model-run test of [the fix for a remounted archive](recover-trusts-remounted-archive.md), which had caused it. It was in no release.

**How it showed.** Every store's disk is lost, one region has a span that the other lacks, and it starts on an empty mount point. Its packager had died within a second of that span, or had its folder restored from a backup.
`recover` said that every region had answered, and the span became gaps.

**Cause.** A packager's note of how far it had recorded overruled the other region's word that the archive was new. Nothing shows that such a note is up to date.

**Fix.** The note overrules that only for an archive that is itself older than the recordings in question.

**Cost.** A new archive is doubted as it was before, until recordings have passed its claim or the region is named in `--without`.

**Test.** `TestARecoveryDoubtsANewArchiveWhateverItsPackagerRemembers` fails without the fix. Both of the tester's scripts pass on real processes.
