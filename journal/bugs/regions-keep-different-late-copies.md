# Two regions could keep different late copies for ever

**Found by** a model, in reading what the journal and the manual admitted.

**How it showed.** If two stores each chose a late copy alone, and the regions were cut off from each other, clips of that gap differed by region. `verify` reported it, and nothing mended it.

**Cause.** Regions compared only the names of their late copies.

**Fix.** They compare the digests too, when all of them answer. Each takes the copy that most have, or of equals the one with the lowest digest.

**Cost.** One small read in each region for each late copy, once after each start of a packager.

**Since then,** regions [keep every site's copy](../late-copies-without-a-vote.md) under its digest, so they cannot differ, and that comparison is gone.

**Test.** `TestCopiesRankByTheirNamesAlone`
