# A feed that ran late and caught up lost as many seconds

**Found by** a model tester, whose proxy held an RTMP push up by 5 s for 20 s. About 155 pictures were in no recording, with no gap and no file. So it was with a copied track, by UDP, and when a sender reconnected and opened 8 s ahead.

**Cause.** A feed that settled at a shorter delay began a new time base, which was anchored by the clock, on slots that had aired. It was moved only for an overlap of up to 3 s.

**Fix.** It keeps its anchor, a new push goes after the last, and the channel [stays ahead](../staying-ahead.md) by up to 30 s. Beyond that, the skipped input stays in files.

**Cost.** A booked end comes sooner by the lead, and blackouts last longer by it. The voters' decision and the encoder's report have new fields, from version 6.

**Tests.** `TestAFeedThatGetsLateAndCatchesUpLosesNoPicture` and those beside it, of which one is seeded. `TestAFeedThatCatchesUpSkipsNoPictureAndKeepsItsBlackout` has real stores and their faults.
