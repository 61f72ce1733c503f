# Overloaded stores waited for their own copy of a live slot until it was late

**Found by** seed 10799303634, which passed its bound after an unrelated change had given it another course. A model traced it.

**How it showed.** One site offered a slot on time. The other two were working off a backlog, and began to fetch it only 4.7 s later. It was listed just after three segments.

**Cause.** A site whose own copy is arriving waits for that for a segment. The wait counts running time, which leaves out the stalls of an overloaded store, so 2 s of it took 4.7 s.

**Fix.** For a live slot that began with two sites in touch, the wait also ends at the slot's deadline.

**Wrong guess.** That [a stuck store's silence](hung-store-passes-on-inits.md) had caused it, since the seed passed without that change. Of 300 seeds of its scene, 11 were late before that change and 10 after it.
With this fix 9 are, which is too small a difference to count, so [the scene's bug](busy-stores-come-back-late.md) stays open.

**Cost.** A store may fetch a copy that its own encoder was about to deliver.

**Tests.** `TestAnOverdueLiveSlotWaitsForNoOwnCopy` and that seed both fail without the fix.
