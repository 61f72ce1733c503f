# With a late or early source, blackouts, ends, moves and delays went by the wrong time

**Found by** a model-run test of outputs.

**Cause.** The API and packagers took their clocks for the channel's time.

**Fix.** See [the channel's own time](../channels-own-time.md).

**Cost.** The leader asks each store once a second.

**Test.** `TestABlackoutStartsAndEndsByTheChannelsTime`, `TestADelayHoldsAtTheEndOfALateOrEarlySource`.
