# An overload that outlasts the encoders' `keep` loses the stalled channels' segments (open)

**Found by** a model, in [the work on overload](../congestion-collapse.md). In a unit test, a store has time for a third of its channels for nine minutes. 8,157 of 24,300 segments are never sent, though the store then has time for all.

**Cause.** A stalled channel's segments wait in its encoder's memory, which drops each when it is older than `keep`.

**Not built.** Keeping them on the encoder's disk, as [a restart](encoder-restart-loses-its-backlog.md) also needs. No fix has been tried.

**Test.** `TestAnOverloadThatOutlastsKeepLosesNoSegment` is marked. It fails all the same if more are lost than can have waited for all of `keep`.
