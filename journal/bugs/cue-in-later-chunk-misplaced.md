# An ad break was listed late if its `emsg` of version 0 came in a later chunk's own request

**Found by** a model-run test of ingest. The break was 1.2 s late, for good.

**Cause.** Such a box counts from its segment's start, and each request took its own first fragment for that. It is the mistake of [filler in chunks](filler-in-several-requests.md) again.

**Fix.** The track remembers where the last `styp` was. A request that has none, from an encoder that sends them, goes by that. So does one whose pictures start with no keyframe.
If the start is not known, it is that of the channel's segment.

A box in a later slot of a segment that spans several was [mended later](relative-event-moves.md).

**Cost.** None.

**Test.** `TestARelativeCueInALaterChunksOwnRequestCountsFromItsSegment`.
