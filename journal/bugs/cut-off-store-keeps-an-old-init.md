# A run that turns to a store which missed its new init segment is read under the old one

**Found by** a model, in reading what [an earlier fix](run-unknown-at-another-store.md) left, and shown in a test. It was not run on real processes.

**How it shows.** During a move, a site's two stores cannot reach each other. A named run sends a new init segment to one of them, and then turns to the other without sending it again. That store reads its media under the old init segment, so it may not decode.
This [ends with the cut](old-init-outlasts-a-cut.md), unless one of the stores has restarted or is of the last release. It then lasts until the run sends an init segment there.

**Cause.** During the cut, the store has heard the same as if nothing had changed. It keeps in memory only when each init segment was sent.

**Fix.** A store that has missed any of a run's frames [asks the site's other stores](../refusing-at-ingest.md), and answers 412 if one does not answer.

**The limit that stays.** The encoder sends an init segment to one store and the media after it to the other, and changes its init segment while they are cut apart. The store then misses no frame.
It hears the same as if its sibling were dead and nothing had changed, and to refuse that would take a site off air whenever a former store is down.

**A second reading,** by a model that did not write the fix. The limit holds during the cut: the store that gets the new init segment has a twin too, in which its sibling is dead and the media follows there.
It did not hold afterwards. The other store was told for four segments only, so after a cut of 14 s two real stores went on answering 200 under the old init segment. The word now waits in the outbox, for `retention` and across restarts, and the first upload after the cut got 412.
Until the version gate opens it is still tried for four segments, since an older store would replace its init segment with a stale one.

**The cost is a limit too.** While a store that the plan names is down, an encoder that sends a request for each segment and never resends its init segment gets 412 from its next break, or from the present store's restart. `c35a30af` took that media.
A store that was replaced as dead may only be cut off, and may have been given a new init segment, so to take the media would be a guess.

**Test.** `TestAStoreThatHasMissedARunsSlotsRefusesItUntilItSendsItsInitSegment` and `TestAnInitSegmentIsToldAfterALongCutAndARestart`.
