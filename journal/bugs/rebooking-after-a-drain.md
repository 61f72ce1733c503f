# A cancelled match could not be booked again once its first stores had been drained

**Found by** a model-run test of [the fix for bookings on dead stores](booked-match-keeps-dead-stores.md), on real processes. The booking got 409, though other stores were well. `1de96a6f` accepted it, and it never aired.

**Cause.** Under the same start, a match may come back only to the stores that its removal names. Those were its first ones, and not those that had taken over.

**Fix.** The cancellation asks the stores that were to take over. If each says that it votes, the removal names them, and the next booking is assigned to them.

**Not chosen.** Naming them on the plan's word. If the handover had not happened, two of the first stores that had missed the cancellation could decide the same slots.

**Tests.** `TestACancelledMatchIsBookedAgainThoughItsFirstStoresHaveGone` and `TestACancelledMatchGoesBackToItsLastVotersThoughItsFirstAreWellAgain`
