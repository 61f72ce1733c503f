# After `recover`, a slow backlog held back too few slots of a source whose lead the plan lacked

**Found by** the model that made [the hold follow the plan's record](slow-backlog-narrows-the-hold.md), and shown in a unit test.

**How it showed.** A source ran 40 s ahead of the hosts, and no plan in reach said so: the control log had no quorum since it moved, or the version gate was closed.
One store was away, and another lost its disk and recovered. The only input was then an outside encoder's backlog at about real time. The hold was 20 slots short, so those could be decided twice.

**Cause.** The hold depends on the source's time before the loss, and the store narrowed it by what it heard afterwards. Every node in reach is then in the same state as when the source was on time.
Four fixes in turn had each distrusted one more kind of word.

**Fix.** A hold always allows for `max_source_skew`, and never narrows. The fields by which it narrowed are still read, and passed over.

**Not chosen.** To go on narrowing on the word of Lockstep's own encoder. Its source may have jumped back since the loss.

**Wrong guess.** This was first taken for a limit, since the two runs are alike. A second model saw that the wide hold is right in both.

**Cost.** After a `recover` that has not heard every node, live is off until `max_source_skew` and a window have passed since the store started on its empty disk. That is 2.5 minutes by default, and it was 30 s for a channel with input.
A late source adds its delay. The time before the operator runs `recover` counts towards it, and `--without` or a smaller `max_source_skew` shortens it.

**Tests.** `TestNoLaterWordOnTheSourcesTimeMovesAHold` replaces the five tests that demanded a narrower hold, and the one of the plan's record.
Four other tests of the store, and the simulator's two scenes of recovery, now expect live at the end of the wide hold.
