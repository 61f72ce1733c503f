# Filler that was kept across a restart dropped the programme after it

**Found by** a model-run test of [the fix that keeps it](filler-forgotten-in-a-restart.md). Segments had two slots, each in a request. The store was killed after filler, and missed the slot with the programme's `styp`,
which was not sent again. The next slot got 200 and was a gap. `794e05a` published it.

**Cause.** Filler lasts until the next `styp`, and the store took it up again as if it had missed none.

**Fix.** The first new frames after a restart decide. If some are missing before them, and the filler has had the length of the encoder's longest segment of programme, it is over.
On real processes the slot was then published, on both tracks.

**Cost.** If the missed frames were more filler, the rest of that segment is published, as by `794e05a`. The store is sent the same bytes in both cases. That and filler which is shorter than usual
[are a limit](filler-without-its-styp.md).

**Test.** `TestFillerEndsWhereAStypWasDueWhileTheStoreWasDown`
