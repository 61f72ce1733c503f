# A run that turns to a store which missed its new init segment is read under the old one (open)

**Found by** a model, in reading what [an earlier fix](run-unknown-at-another-store.md) left, and shown in a test. It was not run on real processes.

**How it shows.** During a move, a site's two stores cannot reach each other. A named run sends a new init segment to one of them, and then turns to the other without sending it again. That store reads its media under the old init segment, so it may not decode.
This [ends with the cut](old-init-outlasts-a-cut.md), unless one of the stores has restarted or is of the last release. It then lasts until the run sends an init segment there.

**Cause.** During the cut, the store has heard the same as if nothing had changed. It keeps in memory only when each init segment was sent.

**Fix.** A store that has missed any of a run's frames [asks the site's other stores](../refusing-at-ingest.md), and answers 412 if one does not answer.

**What stays open.** The encoder sends an init segment to one store and the media after it to the other, and changes its init segment while they are cut apart. The store then misses no frame.
It hears the same as if its sibling were dead and nothing had changed, and to refuse that would take a site off air whenever a former store is down.

**A second reading,** by a model that did not write the fix. The limit holds during the cut: the store that gets the new init segment has a twin too, in which its sibling is dead and the media follows there.
It did not hold afterwards. The other store was told for four segments only, so after a cut of 14 s two real stores went on answering 200 under the old init segment. The word now waits in the outbox, for `retention` and across restarts, and the first upload after the cut got 412.
Until the version gate opens it is still tried for four segments, since an older store would replace its init segment with a stale one.

**The first fix cost too much.** While any store that the plan names was down, an encoder that sends a request for each segment and never resends its init segment got 412 from its next break. `c35a30af` took that media.

**So a store that stands by need not answer.** That is one which has been released, or whose slots are more than `max_source_skew` ahead. It confirms an init segment only once the present store knows of it, and otherwise answers 503.
A former store does not ask for its release while it owes the present one a handover. A named run that turns from a dead store gets the init segment of which that had told, unless it told of several, since words can overtake each other.

**What stays.** A store that was replaced as dead may only be cut off, and may have confirmed a new init segment. No node can tell, so its silence means 412 until an operator releases it. The same holds for a next store whose turn may have come.
Until the version gate opens no release is recorded, so every store must answer.

**Why it is a bug and no limit.** A refusal is safe in both runs, and costs only that site's uploads. The model of two encoders had been narrowed to leave this out. With the cut allowed again, 4 of 200 histories misread a copy, and 2 confirm a slot and make no copy of it.

**Tests.** `TestThatHoldsThoughACutPartsAnInitSegmentFromItsMedia` is marked. The fixes have `TestARunThatSendsItsInitSegmentOnceOutlastsAReleasedStore`, `TestOnlyAReleasedStoreOrOneWhoseSlotsAreFarAheadNeedNotAnswer`, `TestAStoreThatHasMissedARunsSlotsRefusesItUntilItSendsItsInitSegment` and `TestAnInitSegmentIsToldAfterALongCutAndARestart`.
