# Moving a start made every store forget the init segments that it had confirmed

**Found by** a model-run test of outside encoders on real processes. An encoder that sends one only once lost the whole match.

**Cause.** The start is in a channel's fingerprint, so stores begin the channel afresh.

**Fix.** Ingest gives the store a run's init segment again, if the store lacks it and the fingerprint has changed.

A restart before the run's next upload needed [a fix in the store](restart-after-a-moved-start.md).

**Tests.** `TestAnInitSegmentOutlastsAMovedStart`.
