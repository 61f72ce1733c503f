# A segment past its retention was served from a packager's memory

**Found by** a model-run test of retention. Manifests of the range answered 410, and a segment that had lately been read answered 200.

**Cause.** Only a read of the archive said that a segment had expired, and the cache came before it.

**Fix.** The catalog is asked first, for any slot that no live manifest offers. It is in memory, so the background job that asked the archives for their oldest slot has gone.

**Test.** `TestAnExpiredSegmentIsNotServedFromMemory`
