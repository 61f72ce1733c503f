# `load` showed no channels on the stores that had an ended match's only copies

**Found by** a model, in checking [another fix](tools-ignore-heirs.md) on real processes.

**How it showed.** With the archives down, all three stores of an ended match were replaced. `load` showed no channels on their heirs, which is the manual's sign that a store may be stopped for good.
If the first stores were only drained, it kept two of them needed for as long as the archives were down.

**Cause.** `load` asked only about channels of which the plan had given a store some slot, and an heir is given none. So it took every heir for free, and then counted none as a place for the others' segments.

**Fix.** An heir may hold any slot of its match. Where only some of a segment's stores can go, `load` frees the drained ones first.

**Test.** `TestLoadShowsAnEndedMatchAtItsHeirsAndFreesItsDrainedStores`
