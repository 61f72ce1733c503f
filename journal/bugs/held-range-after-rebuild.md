# After a rebuild, the held part of an ended channel whose last window had expired answered 503

A model-run test of the operator's tools found it.

**Cause.** Such a channel never gets a live edge, and requests waited for one.

**Fix.** The packager marks it as expired. Its recordings are then served from the archives, its live manifests answer 404, and `status` calls it
ended.

**Cost.** None.

**Test.** `TestAHeldRangePlaysThoughTheChannelsLastWindowHasExpired`, `TestAnEndedChannelWhoseLastWindowIsNowhereIsNotWaitedFor`
