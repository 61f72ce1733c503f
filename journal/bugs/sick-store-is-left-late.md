# While a site is away, a store with a slow disk can keep its channels for over 30 s (open)

**Found by** the simulator. The test then gave those disks 45 and 60 s, where the manual says 30.

**How it shows.** With syncs of up to 4 s, 2 seeds of 16 are not mended in 30 s. With syncs of up to 1 s, 8 of 300 were not. No gap is listed.

**Cause.** Half the writes of the quicker disk are in time, so it is found sick late. With a site away, the move off the slower one needs several of its own writes.

**Test.** `TestASlowOrSickStoreIsLeftWithNoGapWhileASiteIsAway` runs both at 30 s under the mark, and at the longer times with none.
