# A run that turns to another store can be read under its old init segment, or have filler published (open)

**Found by** a model, in reading what [the fix for filler at the other store](filler-unknown-at-the-other-store.md) leaves. Neither case was run on real processes.

**How it shows.** Every request gets 200.

1. A run has sent to both stores of a move. It changes its init segment, sends that to only one, and turns to the other. That reads its media under the old one.
2. A run turns within a segment to a store of its site and group that the plan gives none of the channel's slots. That store passes slots on too, but has heard no `styp`, so it takes filler for programme.

**Cause.** A handover does not say whether its init segment is newer than one that the encoder sent to the store itself, so the store keeps its own.
And handovers go only to the stores that have some of the channel's slots. Telling every store of the group would cost a request to each for every upload, move or no move.

**Not fixed.** The first needs a handover to state from which slot its init segment holds. For the second, such a store could ask the slot's store when it first hears a run.

**Tests.** `TestARunsNewInitSegmentIsKnownAtTheStoreThatItTurnsBackTo` and `TestAStoreWithNoneOfAChannelsSlotsIsToldOfItsRuns` are marked.
