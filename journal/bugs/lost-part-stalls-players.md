# A part that every site loses stalls low-latency players (open)

**Found by** a model-run test of playlists. One lost part stopped all of its channel's playlists for 3.6 s, and players hold 1.5 s. Nothing else is lost, and promise 5 holds.

**Cause.** A part has its segment's deadline, and no row is listed until every track is decided.

**Tried, and undone.** A part that every encoder had gone past was given up after half a part. That made gaps which promise 4 forbids. [lost-parts.md](../lost-parts.md) has the runs.

**It may be a limit** for outside encoders and the synthetic one. Nobody else has checked this argument. Take two runs in which every encoder sends a part's successors. In one, the part itself
follows 2 s after its end, and promise 4 forbids a gap. In the other it never comes. Every node sees the same for those 2 s, and players have run dry by then.

**Test.** `TestAPartThatEverySiteLostIsListedBeforePlayersRunDry` and `TestPlayersCrossALostPartAndABlackoutOnTheSlate` are marked. `TestAPartThatASiteHasByTheDeadlineIsNoGapThoughLaterOnesCameFirst` fails with the change that was undone.
