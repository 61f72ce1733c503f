# Over 32 changes to a booking that its stores do not hear of halt the match (open)

**Found by** the model that [raised the bound from four](five-unheard-changes-halt-a-match.md).

**How it shows.** A booking's start or ladder changes 33 times while its stores are cut off from the control log, and they air the original. After the heal they halt it, and what it had published answers 404.

**Cause.** A record drops its oldest booking without knowing whether a store still has it.

**Not tried.** Recording which bookings the stores have given up, and dropping only those. To keep them all would let a record grow without a bound.

**Test.** `TestThePlanGoesBackOverManyUnheardChanges` is marked for 33 changes, and must pass for 32.
