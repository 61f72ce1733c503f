# An encoder that kept retrying a refused segment stalled every rendition

**Found by** a model-run test of ingest. An oversized segment was tried twice a second, and the good rendition trailed by 20 s.

**Cause.** Each try counted as an upload under way, and as a sign that the encoder was working off a backlog.

**Fix.** A track remembers slots that were refused once, or broke off twice, through no fault of the store. Further tries are read and may succeed, but nothing waits for them. The lag is now 3.3 s.

**Cost.** None measured.

**Tests.** `TestASegmentThatKeepsFailingIsNotWaitedFor`, `TestASegmentThatIsRetriedInVainIsAGapInTime`, `TestASegmentThatTheStoreCouldNotKeepIsStillWaitedFor`.
