# A cancelled match could not be booked again if placement chose another group

**Found by** a model-run test of the control API and the operator's tools.

**How it showed.** The same body got 422, saying that its stores had changed.

**Cause.** The earlier stores may not have heard of the cancellation, so no others may take the same timeline. Placement did not know that.

**Fix.** Such a booking goes to the group that it had.

**Tests.** `TestACancelledBookingIsMadeAgainWhereItWas`.
