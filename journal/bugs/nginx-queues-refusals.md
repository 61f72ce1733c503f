# The nginx file queued viewers for a refusal, and turned 503 into 502

**Found by** a model-run test in which 40 viewers polled a match before its start. Some waited 15 s for a 404. In a pause, most got 502.

**Cause.** Requests for one manifest wait behind a lock, but only a 200 was kept. So each went to the packager in turn, and was held there for its period.
And nginx says 502 when it runs out of servers, as it does once it has marked one down for its 503s.

**Fix.** A refusal is kept for its period, as a manifest is. A 503 is kept only after the second try, or it would stop the failover. When no packager is left, nginx answers 503. The slowest 404 now took 1.5 s.

**Cost.** A viewer may be refused for up to 2 s after a packager has recovered.

A refusal of media cannot be kept, since the segment may be listed a moment later. So a request for media waits behind another for only 2 s, and then asks for itself. A packager that is slower than that gets more requests.

**Tests.** `TestARefusalIsSharedForItsPeriodAndKeepsItsStatus` and `TestViewersDoNotQueueForASegmentsRefusal`
