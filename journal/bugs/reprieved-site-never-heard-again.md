# A site that came back after its reprieve got no promise, and the slot stayed open

**Found by** the simulator, in seed 2003400203294. [The wait for a restarting site](restarting-site-given-up.md) had caused it, and it was in no release. It was not shown on real processes.

**How it showed.** Two sites lost touch at a slot's deadline, and the third came back on an empty disk and abstained. When the two met again, each led a ballot, and neither gave way. An ended channel's last slots were still open 14 s later.

**Cause.** Once a reprieve had run out, its site counted as failing for that slot, even when it was back and nobody else could vote.

**Fix.** Such a site is passed over only while the third can decide the slot with this one, and not once it has said "no copy".

**Cost.** None known: where it is now heard, there is no healthy pair without it.

**Test.** `TestASiteThatMissedTheLastCallGetsItsPromiseIfNothingElseWillDo` fails without the fix, and the seed passes with it.
