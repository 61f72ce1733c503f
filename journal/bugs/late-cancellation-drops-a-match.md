# A cancellation that stores heard of after a match's start dropped what had aired

**Found by** a model-run test of the control API, with [the other late changes](late-change-halts-a-match.md).

**How it showed.** A booking was deleted just as the log lost its quorum, and the call got 503. The match went on air. When the deletion was committed, the match and its recording answered 404, and `status` said OK.

**Cause.** A store takes a channel that has left its share for one that the archives have, and frees it.

**Fix.** A share says which bookings were cancelled, and a store keeps one of which it has an outcome. The leader then puts it back, with an end 5 s later, so it is archived like any other.

**A wrong first try** only had the leader ask the stores. They had dropped the match by then.

**Tests.** `TestStoresSayWhichBookingTheyAiredAndGoOnWhenThePlanTakesItBack` and `TestThePlanGoesBackToABookingThatStoresAiredBeforeTheyHeardOfItsChange`
