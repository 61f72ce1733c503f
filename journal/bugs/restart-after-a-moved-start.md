# A store that restarts after a start was moved forgets the init segments that it had confirmed (open)

**Found by** the model that fixed [the case with no restart](moved-start-forgets-init-segments.md). Uploads get 412 until the encoder sends its init segment again.

**Cause.** The store begins the channel afresh. Until the run's next upload, its init segment is only in ingest's memory.

**Not fixed.** The store would have to carry init segments over on disk. That was not tried.

**Test.** `TestAnInitSegmentOutlastsAMovedStartAndThenARestart` is marked. It fails unless sending the init segment again saves the slot. Its store is a stand-in, so a fix in the store needs a test there.
