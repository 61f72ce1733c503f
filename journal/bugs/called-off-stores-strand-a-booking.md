# Calling off new stores at two sites stranded the matches that were booked on them

**Found by** a model-run test with no fault. The match answered 503 until `recover` was run.

**Cause.** A booking's stores take over at once, however far off their `from` is. The check that two voters remain looked only at those that the booking was created with.

**Fix.** It also looks at those that the plan has for the first slot. The change is refused, and can be made one site at a time.

**Cost.** None.

**Test.** `TestNewStoresThatVoteOnABookingAreCalledOffOneSiteAtATime`.
