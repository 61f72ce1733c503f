# A channel was archived while its late copies were still in the stores

**Found by** a model, in reading. It was not run on real processes.

**How it showed.** A channel ends with late copies that are not chosen or not collected when `retention` has passed. It left every share, so no packager asked for them again, and clips kept the gaps.

**Cause.** Archiving went by how far the regions had recorded, which says nothing of late copies.

**Fix.** The log's leader first asks each of the channel's stores, whose status counts its unarchived late copies. No upload can add one after that, since the retention has passed. A store that is silent
is waited for, for a day: it may have the only copy, and waiting costs only a place in the shares. An admin's deletion is refused by a store that has some, but does not wait for a silent one.

**Not chosen.** Holding back a region's reach would miss copies that are not chosen yet, of which packagers hear nothing, and would hold up every other channel.

**Tests.** `TestAChannelStaysActiveForLateCopiesUntilTheGateOpens` and `TestAStoresStatusCountsEachChannelsUnarchivedLateCopies`.
