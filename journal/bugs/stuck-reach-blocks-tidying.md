# A dark channel or a dead packager keeps another channel's move from being tidied away (open)

**Found by** a model's reading of [the guards](../holdings.md). The change gets 422, "too few archives have the slots of its earlier stores yet", though the archives have them all. Nothing is lost.

**Cause.** `checkHoldings` goes by the catalog's reach before any store is asked. That is one time for all of a region's channels, so any that is not being recorded holds it back.

**Not fixed.** The stores' statements could overrule the reach, as they do for archiving. That has not been tried.

**Test.** `TestAMoveThatEveryRegionHasIsTidiedThoughAnotherChannelHoldsTheCatalogBack` is marked. It fails all the same if the change is refused once the reach has caught up.
