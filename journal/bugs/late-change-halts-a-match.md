# A change to a booking that stores heard of after its start halted the match for good

**Found by** a model-run test of the control API, on real processes.

**How it showed.** Two members died as a start was put off, or a ladder replaced. The call got 503, and the match went on air as booked. When a member returned, the change was committed.
Every store halted the channel, what had been published answered 404, and the opposite change was refused.

**Cause.** A change is judged when it is proposed, and nothing bounds how much later stores hear of it. A store never drops an outcome, so it halts when the plan's fingerprint differs.

**Fix.** A channel's record keeps its last [32](five-unheard-changes-halt-a-match.md) bookings. Once one of those could have started, the leader asks its stores under which fingerprint they have outcomes, and takes the plan back to that booking.
The later end, holds, blackouts and retention stay where they fit. The history says `aired-as-booked`, and the leader logs an error.

A late cancellation [needed more](late-cancellation-drops-a-match.md).

**A wrong first try** went back on any store's word, and so replaced a match that another group was airing. The present booking now stands if any store has aired it, or if it does not need the store that aired the other.

**Not chosen.** A deadline on the entry, since members do not agree on when an entry was committed. Nor would that help stores that are cut off from a change that was confirmed in time.

**Cost.** The match is off air from the late change until the leader's next round, which comes every 2 s. A record grows by a copy for each such change, until it is archived.

**Tests.** `TestThePlanGoesBackToABookingThatStoresAiredBeforeTheyHeardOfItsChange` and `TestStoresSayWhichBookingTheyAiredAndGoOnWhenThePlanTakesItBack`
