# A feed that waits for an anchor loses all but its last 3 minutes or 120 MB

**Found by** a model's review of [the fix that keeps such a feed](unanchored-input-is-dropped.md).
In the test, timestamps jump while the sites are apart for 200 s. Every encoder had the whole feed, and none makes its first 10 whole segments.

**Cause.** Frames that have no anchor cannot be encoded, so they wait in memory and never reach the spool. The oldest are dropped at either bound. Above about 5 Mbit/s, the size comes first.

**Tried.** Lifting both bounds, as the best that input on disk could do. Six of the test's 10 slots were still lost. The likely cause is a third bound: the uploader keeps a segment for 3 minutes, and the test's has no spool.
It was not kept, since the wait has no bound and memory has.

**Not built.** A scratch file that no later process reads would need no stored format. But the transcoder does no I/O, and hands its whole backlog to its runs in one step, so it would have to read that back as each run starts.

**Fix.** The input is [kept on disk](../feed-on-disk.md), and is encoded from there once it has an anchor. The uploader's bound now counts from when a late segment was made.

**Test.** `TestAJumpLosesNoSlotThoughTheVotersStayApartForMinutes`.
