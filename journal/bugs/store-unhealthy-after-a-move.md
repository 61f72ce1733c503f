# A store that a channel had left failed `/healthz`

**Found by** the test of an upgrade, which waits for each restarted store to be healthy.

**Cause.** The store still holds the channel's older slots, but hears no newer outcomes. It took that for a live edge that had stopped.

**Fix.** Its status says that it has left the channel, and such a channel does not count as stalled.

**Test.** `TestWhatTheSecondReleaseHadInForceIsImported`
