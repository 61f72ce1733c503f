# A refilling archive wrote indexes over a run of gaps that no other region had

**Found by** a full run of CI, in `TestArchivesEndWholeAndEqualAfterRandomFaults`. Its seed 4 then failed 21 of 464 runs, since the packagers' pauses are not seeded. It had passed an earlier full run by chance.

**Cause.** The check that lets full stores count the newest end of a chain with holes walks backwards, and mends what it meets. In a long silence with no index yet, it wrote one from each span to the silence's end.
Nothing was lost or misread, but regions must hold the same files.

**Wrong guess.** That the latest changes to the archive had caused it. The commit before them failed 32 of 474 runs.

**Fix.** That check stops at a run of gaps with no index. The filler writes those, from the start.

**Cost.** Full stores cannot count what lies before such a silence until the filler has passed it.

**Since then.** [The catalog](../archive-catalog.md) has replaced the notes and marks named here, and the tests show the same fault under it.

**Test.** `TestARegionThatHasLostARunOfGapsCutsItAsTheOthersDid`. The random test is unchanged.
