# A region went on listing a `start=` whose segments were gone

**Found by** a model-run test of retention.

**Cause.** Playlists came from caches that knew nothing of the retention.

**Fix.** Each request's start is compared with the oldest slot that any region keeps, and answers 410 before it.

**Cost.** None known; not measured.

**Test.** `TestAStartThatHasExpiredIsGoneWhole`.
