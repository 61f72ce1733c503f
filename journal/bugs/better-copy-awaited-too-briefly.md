# A black copy aired though a good one came by the slot's deadline

**Found by** a model's reading of the manual's limits, and shown in a test of three stores.

**Cause.** The wait for a better copy lasted one segment from the first copy. A site has 1.5 segments from the slot's end.

**Fix.** While the best copy is suspect, a site that may have a better one is waited for until that deadline too.

**Cost.** If that site's encoder has just died, up to two segments are listed half a segment later than before. A later copy [still loses](what-sites-cannot-judge.md).

**Test.** `TestAGoodCopyThatComesByTheDeadlineBeatsTwoBlackOnes`.
