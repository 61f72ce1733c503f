# A long stream went by the plan that it began with

**Found by** a tester, who drained a store to which ffmpeg was streaming.

**How it showed.** At the move's first slot the old store answered 404, "send slot N to" the new one, where it should have passed the slot on. ffmpeg ended, and its site was unfed until it was restarted.

**Cause.** A request keeps the channel's record from its start, and ffmpeg's lasts for days. Moves and assignments are in that record, so the store found no other store to pass to.
Earlier tests moved a channel by a store's `until`, which is not in it. For the same reason a stream was not checked against a format that was declared after it began.

**Fix.** The channel's stores and its declared format are looked up in the newest plan, for each slot. What else a stream reads of its channel cannot change, or only sizes buffers and limits.

**Tests.** `TestAStreamFollowsAMoveThatIsMadeAfterItBegan` and `TestAStreamIsHeldToAFormatThatIsDeclaredAfterItBegan`.
