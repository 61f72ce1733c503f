# A run that turns to a store which missed its new init segment is read under the old one (open)

**Found by** a model, in reading what [an earlier fix](run-unknown-at-another-store.md) left, and shown in a test. It was not run on real processes.

**How it shows.** During a move, a site's two stores cannot reach each other. A named run sends a new init segment to one of them, and then turns to the other without sending it again. That store reads its media under the old init segment, so it may not decode.
This [ends with the cut](old-init-outlasts-a-cut.md), unless one of the stores has restarted or is of the last release. It then lasts until the run sends an init segment there.

**Cause.** During the cut, the store has heard the same as if nothing had changed. It keeps in memory only when each init segment was sent.

**Not tried.** Refusing a new init segment until the other store has it would take a site off air whenever that store is down. An encoder avoids the bug by sending its init segment to each store that it turns to.

**Test.** `TestARunsNewInitSegmentCountsAtAStoreThatWasNotToldInTime` is marked for the slot that comes during the cut.
