# After a restart, overloaded stores let the regions back in one at a time

**Found by** the model-made audit, on busy processors. After every node had restarted, one region served at once, and the other three answered 503 for 6, 7 and 9 s more.

**Cause.** A packager that has just started must ask for its live window. An overloaded store answered one such request for a channel every 2 s, whoever asked,
so packagers that already had a window could take every turn. That was found by reading, and fits three runs; the stores' state in those runs was not recorded.

**Fix.** A packager's first request for live rows after its own start, or the store's, is always answered.

**Cost.** Up to two more windows for each channel and packager, once for each start. It has not been measured with thousands of channels.

**Test.** `TestAnOverloadedStoreGivesEachPackagerThatHasJustStartedItsWindow`.
