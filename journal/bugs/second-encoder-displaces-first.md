# A second encoder's init segment cut off the one that was running

**Found by** a model-run test of ingest. A stream has its own init segment by now, but two forms were left. An encoder that sends a request for each segment had its media read under the other's init segment. And an HEVC init segment that was sent to all three stores was refused by the first only, since each announced it as its site's.

**Cause.** A track had one init segment, its last. That is needed: an encoder that restarts with a wrong preset reads no answer, and its media must not be published under the old one.

**Fix.** The running encoder keeps its own if the other came from elsewhere and its media goes on without a break. An init segment that cannot go on air is not announced while another encoder is sending media.

**What stays.** With the same address and `User-Agent`, and a new connection for each request, the two cases are the same bytes from the same place. The last init segment then counts. It also does after the store restarts. A [named run](../runs.md) now has its own, which the store saves.

**Cost.** A change of codec at a site counts up to 1.5 segments later.

**Tests.** `TestAStreamGoesOnWhateverInitSegmentAnotherEncoderSends`, `TestASecondEncodersInitSegmentIsNeverTakenForTheFirsts`, `TestAnInitSegmentThatCannotGoOnAirIsNotAnnouncedWhileAnotherEncoderRuns`.

**Since then** each address's init segment is saved, and media that may be under either [is refused](../refusing-at-ingest.md). Two encoders with one address and `User-Agent` stay a limit: one encoder that changes its init segment sends the same. The test is `TestASecondEncodersInitSegmentIsNeverTakenForTheFirsts`.
