# A slot that had waited for room stalled live if its only site's encoder hung

**Found by** a model-run test of [the wait for room](wait-for-room-stalls-live.md), which caused it. No release has it. Three disks were full for 37 s, and two then got a little room and the third all of it. Live was 44 slots behind when the runs ended.

**Cause.** Such a slot gave way to a pair under pressure only if the third store was away or full. Here that store had room, and its encoder owed the slot. So its span was never archived, and the pair filled up again.

**Fix.** It gives way whatever the third store's state, once encoders have had their time to send again. On real processes, in two runs, live was back 4 s after the room and stayed, with the one gap that `57fe28e` lists too.
With room at all three, two runs still had no gap.

**Cost.** An encoder that is slower than that loses the slot, as on `57fe28e`.

**Test.** `TestASlotThatWaitedForRoomDoesNotHoldUpAPressedPairThoughItsSiteHasRoom`
