# With a site away, a move off a store with a crawling disk could keep its channels off air

**Found by** a second reader, a model, in one of 300 fresh runs of the simulator's story of a sick store.

**Cause.** The two stores seal the channel, and then decide its next voters in a ballot. Each started a new ballot when the last had lasted a fixed time, of at most 2.7 to 4.5 s.
That time began before the store's own promise was on its disk, and a leader outbid even itself. With syncs of a second or two, every vote was void by the time that it left the slow store.
Nothing is published beyond the seal meanwhile, so the move that was to help a late channel stopped it.

**Fix.** A ballot's time begins once the store's promise is durable. A leader gives up only its first ballot, since it gains nothing by a later one. So the quick store soon leads, and waits for the slow one.

With syncs of up to 4 s, 15 of 100 runs failed before: most were not mended in 45 s, and some made an avoidable gap. None failed after.

**Test.** `TestASlowOrSickStoreIsLeftWithNoGapWhileASiteIsAway`, with those syncs.
