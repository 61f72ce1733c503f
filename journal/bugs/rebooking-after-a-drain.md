# A cancelled match cannot be booked again once its first stores have been drained (open)

**Found by** a model-run test of [the fix for bookings on dead stores](booked-match-keeps-dead-stores.md), on real processes. The booking gets 409, though other stores are well. `1de96a6f` accepted it, and it never aired.

**Cause.** Under the same start, a match may come back only to the stores that its removal names. By reading, those are its first ones, and not those that had taken over.

**Not fixed.** No fix has been tried.

**Test.** `TestACancelledMatchIsBookedAgainThoughItsFirstStoresHaveGone` is marked. It fails unless another start is accepted.
