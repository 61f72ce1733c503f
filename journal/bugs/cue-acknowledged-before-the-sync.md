# An upload to an event track got 200 before its cue was on disk

**Found by** a model's reading of the ingest code. An encoder does not repeat an upload that got 200, so a crash of that store could lose the break.

**Cause.** The store queued the cue for its votes log, and answered without waiting for the write.

**Fix.** It answers after the sync, as it does for media. If the sync fails or takes over 5 s, the answer is 503.

**Cost.** Each such request waits for one sync. That was not measured.

**Tests.** `TestACueIsAcknowledgedOnlyOnceItIsOnDisk`.
