# While a site is away, a store with a slow disk can keep its channels for over 30 s (open)

**Found by** the simulator. The test then gave those disks 45 and 60 s, where the manual says 30.

**How it shows.** With syncs of up to 1 s, 8 of 300 seeds were not mended in 30 s, and 1 of 16 still is not. No gap is listed.

**Cause.** Half the writes of that disk are in time, so it is found sick late.

**Fixed in part.** With syncs of up to 4 s, 2 seeds of 16 took too long as well, since the move needs several of that disk's writes. It [now begins sooner, and its ballot is not outbid](../moving-off-lagging-stores.md). None of 128 seeds took 30 s.

**Test.** `TestASlowOrSickStoreIsLeftWithNoGapWhileASiteIsAway` runs the quicker disk at 30 s under the mark, and at 60 s with none.
