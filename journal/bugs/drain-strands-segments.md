# Draining stores by the manual put listed segments out of reach

**Found by** a model-run test of moves and disks, on real processes.

**How it showed.** A group's three stores were drained, and each was stopped once `load` and `--can-stop` allowed it. 6 or 7 of about 18 listed segments then answered 503, and no archive recorded their span.

**Cause.** A new voter copied no earlier slot. `load` went by the plan's bookings, and `--can-stop` by the voters of the live slot.

**Fix.** A store that joins a channel's voters learns the earlier outcomes that are not archived, and fetches their bytes as repairs. `load`, `--can-stop` and `status` go by [the stores' statements](../holdings.md).
The same fix covers two mends in a row, which had left segments at one site for 49 s.

**Cost.** Each move sends the channel's unarchived media across once more: a minute or two of it, or the whole backlog while the archives are down. `load` takes up to 1.5 s if a store that it must ask hangs.

**Test.** `TestUnarchivedSegmentsStayAtTwoSitesAsEveryStoreIsReplaced`, `TestADrainedStoreShowsAChannelUntilItsSegmentsAreAtTwoOtherPlaces` and `TestASiteIsNeededWhileAnEarlierStoreThereHasTheLastCopyOfASegment`.
`TestAStoreThatDiesJustAfterHandingOnIsMadeUpFor` now demands three copies, and not two.
