# If both inputs were faulty, the primary aired even when it lacked more tracks

**Found by** a model's review of the fix for [a primary that never returned](faulty-primary-never-returns.md). The new tests also showed that a backup which had just started passed for whole, and took the air for a few segments.

**Cause.** The voters heard only whether an input was faulty. If the ladder had a language that neither input carried, both always were.

**Fix.** A site reports how many tracks an input lacks, and whether it keeps losing packets. The channel turns to an input that is better in one of those and no worse in the other, once that has been there for long enough to show its faults.

**Cost.** A backup replaces a faulty primary no sooner than three segments and 2 s after its own start. A dead primary is replaced as before.

**Tests.** `TestTheInputThatLacksFewerTracksAirs`, `TestInputsThatLackAlikeStayAsTheyAreWhicheverStartsFirst` and `TestABackupThatLacksNoMoreCoversAPrimaryThatKeepsLosingPictures`.
