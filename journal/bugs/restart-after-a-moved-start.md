# A store that restarted after a start was moved forgot the init segments that it had confirmed

**Found by** the model that fixed [the case with no restart](moved-start-forgets-init-segments.md). Uploads got 412 until the encoder sent its init segment again.

**Cause.** The store begins the channel afresh. Until the run's next upload, its init segment was only in ingest's memory.

**Fix.** The store itself carries each run's init segment over to a track that is the same in both bookings, and writes it with the new one.

**Test.** `TestAnInitSegmentOutlastsAMovedStartAndThenARestart`
