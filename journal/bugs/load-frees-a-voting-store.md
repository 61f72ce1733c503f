# With a late source, `load` showed no channels on a drained store that still voted

**Found by** a model-run test of the core, on real processes with no fault.

**How it showed.** A source was 60 s late. A store was drained, and stopped once `load` showed no channels on it. Nothing was mended, and `status` counted three votes. When a store at another site then died, the channel paused until one of the two came back.

**Cause.** Stores hand over when the source reaches a move's date. The calendar of bookings, the mender, the check of a move and `where` took the move for done when the hosts' clocks reached it.

**Fix.** They ask `Channel.VotingSlot` which store votes. A store that fails while such a move is pending is replaced at once, by an assignment that takes the move's place. `status` counts no vote for a store whose tenure has yet to begin.

**Not chosen.** Dating moves by the source's time. That would not cover an operator's `moves` or a store's `until`, nor a source that falls behind afterwards.

**Cost.** A drain takes longer, by as much as the source is late. Both stores are booked meanwhile.

**Tests.** `TestAStoreCarriesALateSourceUntilThatReachesItsMove`, `TestAStoreThatDiesBeforeALateSourceReachesItsMoveIsReplaced` and `TestAFailedStoreIsReplacedAtOnceThoughItWasToHandOverAnyway`.
The mender's rig now dates and marks its assignments as the plan does. The finder's case passed in one run.
