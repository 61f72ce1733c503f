# A part that every site loses stalls low-latency players (open)

**Found by** a model-run test of playlists. One lost part stopped all of its channel's playlists for 3.6 s, and players hold 1.5 s. Nothing else is lost, and promise 5 holds.

**Cause.** A part has its segment's deadline, and no row is listed until every track is decided.

**Tried, and undone.** A part that every encoder had gone past was given up after half a part. That made gaps which promise 4 forbids. [lost-parts.md](../lost-parts.md) has the runs.

**It cannot be avoided** for outside encoders and the synthetic one. Take two runs in which every encoder sends a part's successors. In one, the part itself
follows 2 s after its end, and promise 4 forbids a gap. In the other it never comes. Every node sees the same for those 2 s, and players have run dry by then.

**Why it is still open.** A second model checked that argument, and it holds for those encoders. It does not cover a feed's encoder with no backup input, which is how most users would meet the stall.
That encoder is a node, and knows that it can never make the part, so it can tell the two runs apart.

**Tried as a prototype, and not merged.** A feed's encoder reports the slot below which it can make nothing that is not pending. Each store lists those parts in its status, and one that all three list is overdue at once.
The simulator has no feed's encoder, so the synthetic one stood in, with its frames in order, and the check for early gaps was off. The figures are the longest that a part took to be listed after its end, in eight drops at every site.

| Pictures lost | Now | Prototype | Prototype, with a site down |
|---|---|---|---|
| 200 ms | 3.15 s | 0.56 s | 3.15 s |
| 1 s | 3.29 s | 1.27 s | 3.15 s |

The number of gaps was the same. The first form gained nothing on the longer drop, since a store has no record of a part with no upload until its deadline.
In the transcoder's unit tests, 15 slots were made after the word had been given. All were in tests of timestamps that jump, and came at least 6 s after it. So the word must lapse with its anchor.

It also still needs a feed's encoder in the simulator, judges that allow an early gap only on that word, a test of a cue in such a part, and a run with real players. It does nothing for outside encoders, or while a site is down.

**Test.** `TestAPartThatEverySiteLostIsListedBeforePlayersRunDry` and `TestPlayersCrossALostPartAndABlackoutOnTheSlate` are marked. The first fails all the same if the gap is listed over 0.5 s after its deadline. `TestAPartThatASiteHasByTheDeadlineIsNoGapThoughLaterOnesCameFirst` fails with the change that was undone.
