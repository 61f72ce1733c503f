# An overload that outlasted the encoders' `keep` lost the stalled channels' segments

**Found by** a model, in [the work on overload](../congestion-collapse.md). In a unit test, a store has time for a third of its channels for nine minutes. 8,157 of 24,300 segments are never sent, though the store then has time for all.

**Cause.** A stalled channel's segments waited in its encoder's memory, which dropped each when it was older than `keep`.

**Fix.** They wait in [a spool](../encoder-spool.md) on its disk, and stay pending.

**Cost.** Those slots are undecided until the overload ends, so `start=` playlists across them wait as long.

**Test.** `TestAnOverloadThatOutlastsKeepLosesNoSegment`
