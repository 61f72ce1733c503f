# After the stores were rebuilt, an expired channel answered 404 in place of 410

**Found by** a model-run test of the archive, as a lead. It showed on real processes once every store had lost its disk.

**Cause.** Stores keep an ended channel's last outcomes for good, so a packager lists that window and then finds it expired. Rebuilt stores have none. The packager learned from the archives that the window had expired,
but with nothing listed it said that the channel was not on air.

**Fix.** A manifest that would list that window answers 410. One test expected the 404, against the manual, and now expects 410 of each kind of manifest.

**Cost.** None.

**Test.** `TestAHeldRangePlaysThoughTheChannelsLastWindowHasExpired`.
