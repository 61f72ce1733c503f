# Frames that had been confirmed were lost in a restart if their request ended within a slot

**Found by** a model reading the manual, which admitted it. With segments cut off the slots' boundaries, killing every store for 12 s left one gap, though the encoders sent again all that had no 200.

**Cause.** An unfinished copy lived only in memory.

**Fix.** Before the answer, the request's part of the slot is synced to a file of its own, a *remnant*. A request that finds no copy under way rebuilds one from the remnants, from the last that opens the slot, so that two encoders' frames are not mixed.

Subtitles, and slots that are passed on, [followed later](confirmed-subtitles-and-passed-slots-lost.md).

**Cost.** A new folder, `remnants/`. Each such request makes and syncs a file, and every upload to an external channel is copied once more in memory. Neither was measured.

**Tests.** `TestNoRequestThatWasConfirmedIsLostInARestart`, `TestPartialUploadsNeverMixTwoEncodersFrames`, `TestPartialUploadsOutlastARestartInTheirOrder`.
