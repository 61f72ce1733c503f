# Over 32 changes to a booking that its stores did not hear of halted the match

**Found by** the model that [raised the bound from four](five-unheard-changes-halt-a-match.md).

**How it showed.** A booking's start or ladder changed 33 times while its stores were cut off from the control log, and they aired the original. After the heal they halted it, and what it had published answered 404.

**Cause.** A record dropped its oldest booking without knowing whether a store still had it.

**Fix.** A change drops none. The log's leader drops a booking once each of its stores has said that it runs on a later plan and has not aired it. The latest 32 stay regardless, for a store that comes back with an older share.

**Cost.** While one of its stores is silent, a record grows by a copy with each such change. Only the 64 MiB of an entry bounds that, and a change beyond it is refused.

**Tests.** `TestThePlanGoesBackOverManyUnheardChanges`, with up to 150, and `TestARecordDropsOnlyTheBookingsThatAllItsStoresHaveGivenUp`
