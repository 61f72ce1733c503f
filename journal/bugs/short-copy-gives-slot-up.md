# A slot became a gap at once after short copies, though a complete one followed inside the deadline

**Found by** a model-run test of ingest. Two sites lost 200 ms of pictures, and the third got them 700 ms late. One stray timestamp 1.5 s ahead did the same with no loss at all.

**Cause.** A short copy makes a site say "no copy" at once, so that routes turn early. Three such words were enough for a gap.

**Fix.** `gapAgreed` also needs the deadline to have passed. Subtitles are exempt, since pictures wait for them.

**Cost.** A slot that every site lost is listed 1.5 segments after its end, as when the source is silent, and not within 0.3 s. Shaka [may then skip a slot more](shaka-skips-after-a-late-gap.md).

**Test.** `TestACompleteCopyThatFollowsAShortOneInTimeIsPublished`. `TestShortCopiesEverywhereMakeAGapAtTheDeadline` replaces a test that demanded the early gap.
