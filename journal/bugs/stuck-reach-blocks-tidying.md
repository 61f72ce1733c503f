# A dark channel or a dead packager kept another channel's move from being tidied away

**Found by** a model's reading of [the guards](../holdings.md). The change got 422, "too few archives have the slots of its earlier stores yet", though the archives had them all.
The cluster's own assignments piled up likewise, and a channel with too many is not mended again.

**Cause.** `checkHoldings` went by the catalog's reach before any store was asked. That is one time for all of a region's channels, so any that is not being recorded holds it back.

**Fix.** Where the reach falls short, the stores decide. One must state that enough archives have passed those slots, and none may still owe any. Silence, an empty store or one of `1de96a6f` proves nothing.

**Cost.** While assignments wait, the leader asks their stores twice in each round.

**Tests.** `TestAMoveThatEveryRegionHasIsTidiedThoughAnotherChannelHoldsTheCatalogBack` and `TestAssignmentsAreTidiedThoughAnotherChannelHoldsTheCatalogBack`
