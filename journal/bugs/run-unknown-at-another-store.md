# A run that turns to another store can be read under its old init segment, or have filler published

**Found by** a model, in reading what [the fix for filler at the other store](filler-unknown-at-the-other-store.md) leaves. Neither case was run on real processes.

**How it shows.** Every request gets 200.

1. A run has sent to both stores of a move. It changes its init segment, sends that to only one, and turns to the other. That reads its media under the old one.
2. A run turns within a segment to a store of its site and group that the plan gives none of the channel's slots. That store passes slots on too, but has heard no `styp`, so it takes filler for programme.

**Cause.** A handover does not say whether its init segment is newer than one that the encoder sent to the store itself, so the store keeps its own.
And handovers go only to the stores that have some of the channel's slots. Telling every store of the group would cost a request to each for every upload, move or no move.

**Fix.** A handover states which slots have come under its init segment, so a store can tell which of two came last. An init segment that comes alone is handed over too,
before it is answered. A store that has none of the channel's slots asks the site's store about the run before each request, which costs nothing where encoders send to the right store.

Comparing the times at which the two init segments arrived was passed over, since a handover that has been repeated looks newer than it is.

Two stores that cannot reach each other are [a bug of their own](cut-off-store-keeps-an-old-init.md).

**Tests.** `TestAStoreThatHasMissedARunsSlotsRefusesItUntilItSendsItsInitSegment`, `TestAStoreWithNoneOfAChannelsSlotsKnowsItsRuns` and `TestOnlyAStoreWithNoneOfAChannelsSlotsAsksForItsRuns`.
