# Putting a match off while one site was cut off halted it at that site for good

**Found by** a model-run test, with a partition of 18 s over the old start.

**Cause.** The store that was cut off offered the old booking's first slots. A store never dropped an offer, in case the plan came back to that booking and it made another for the same slot.

**Fix.** If it knows no outcome, and the control log has created the channel anew, it drops them. It then counts as having lost its votes: both peers must admit it, to this booking and to any that was created before it caught up.
So a plan that comes back cannot get a second offer from it.

**Cost.** That site votes on the new booking only once it reaches both others.

**Test.** `TestAStoreThatWasCutOffWhileAStartWasPutOffJoinsTheNewBooking`.
