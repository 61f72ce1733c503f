# A booking could not add another track in place of one that `changes` added

**Found by** the model that fixed [the wider case](booking-keeps-a-planned-track.md).

**How it showed.** Tomorrow's match added Spanish at half time. Making that French answered 422. The check also had holes: it passed a match that was deleted and booked again, or whose start was moved and moved back.

**Cause.** Nodes name tracks by position, and start afresh only if the fingerprint changes, which leaves out added tracks. One that had missed the change would publish French as Spanish.

**Fix.** The channel's key `rebooked` is part of the fingerprint unless it is 0. The plan counts it up until no earlier booking with that fingerprint has another track in the same position.
Nodes then treat the change as they do a new start, and the plan goes back if the old booking has aired. It is a key because archives go by the fingerprint, and a recording is put back from its keys alone.

**Cost.** Earlier releases cannot read the key, so the change is still refused until the version gate opens.

**Tests.** `TestABookingCanDropAChangeThatAddsATrack` and `TestNoNodeTakesOneAddedTrackForAnother`. On real processes, French aired in place of Spanish in one run.
