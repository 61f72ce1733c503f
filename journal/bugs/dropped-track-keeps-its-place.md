# A booking cannot add another track in place of one that `changes` added (open)

**Found by** the model that fixed [the wider case](booking-keeps-a-planned-track.md).

**How it shows.** Tomorrow's match adds Spanish at half time. Making that French answers 422.

**Cause.** Nodes name tracks by position, and start afresh only if the fingerprint changes, which leaves out added tracks. One that had missed the change would publish French as Spanish.

**Meanwhile.** Move `start` by a segment in the same call.

**A fix** needs a count of such changes in the fingerprint. Archives are keyed by that, and a recording is put back from its keys alone, so the count would have to become a key. It has not been tried.

**Test.** `TestABookingCanDropAChangeThatAddsATrack`
