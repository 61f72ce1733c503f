# `recover` brought back a cancelled booking, and left out of the stores' recovery a channel that it had just adopted

**Found by** a model, on real processes: one member was down, and the other two were restored from copies made before one booking was deleted and another was made.

**How it showed.** Every packager had followed both changes. After `recover` the deleted booking was in the plan again, and would have gone on air.
The new one had one voter until `recover` was run a second time. A hold on an archived channel was gone, though `recover` said that nodes had followed that far.

**Cause.** A recovery read what the shares have, and not what they lack. And `recover` waited only until the stores answered, which a restored one does on its old plan.

**Fix.** A channel that has yet to start is deleted if a later share of its group lacks it. `recover` waits until nodes run on the new generation, and says when changes to archived channels may be missing.

That left bookings whose start had passed, and changes to archived channels. [A later fix](recovery-loses-a-late-hold.md) covers those.

**Tests.** `TestARecoveryBringsBackNoCancelledBooking` and `TestARecoveryWaitsForAStoreThatRunsOnAnOldPlan`.
