# A part that every site loses stalls low-latency players (open)

**Found by** a model-run test of playlists. One lost part stopped all of its channel's playlists for 3.6 s, and players hold 1.5 s. Nothing else is lost, and promise 5 holds.

**Cause.** A part has its segment's deadline, and no row is listed until every track is decided.

**Tried, and undone.** A part that every encoder had gone past was given up after half a part. That made gaps which promise 4 forbids. [lost-parts.md](../lost-parts.md) has the runs.

**It cannot be avoided** for outside encoders and the synthetic one. Take two runs in which every encoder sends a part's successors. In one, the part itself
follows 2 s after its end, and promise 4 forbids a gap. In the other it never comes. Every node sees the same for those 2 s, and players have run dry by then.

**Why it is still open.** A second model checked that argument, and it holds for those encoders. It does not cover a feed's encoder with no backup input, which is how most users would meet the stall.
That encoder is a node, and knows that it can never make the part, so it can tell the two runs apart. [Passing its word on](../lost-parts.md#what-could-still-be-done) has not been built.

**Test.** `TestAPartThatEverySiteLostIsListedBeforePlayersRunDry` and `TestPlayersCrossALostPartAndABlackoutOnTheSlate` are marked. The first fails all the same if the gap is listed over 0.5 s after its deadline. `TestAPartThatASiteHasByTheDeadlineIsNoGapThoughLaterOnesCameFirst` fails with the change that was undone.
