# With parts, a rolling change of format listed a segment of which half decoded

**Found by** a model-run test of viewers, which changed H.264 to HEVC and stereo to 5.1, one site at a time. The second site changed in mid-segment. That segment was listed under the old init segment,
and ffmpeg decoded 25 of its 50 pictures.

**Cause.** Ingest lifts its barrier against a new format once two sites send it, which may be at any part. A segment has one init segment, and parameter sets bridge only a change within one video codec.

**Fix.** A complete part is short at its site if players could not cross to it from the other parts of its segment: those that are decided, or else those that the site has or knows to be offered.
If it knows none, a part in mid-segment must fit what is on air. An encoder that two sites have outvoted may finish its segment, and is refused from the next. So the change goes on air at a segment's start.
On real processes, nine rolling changes of two tracks each then had no gap, and every segment decoded.

**Not built.** Listing such a segment as a gap would rewrite those already published, lose the segment, and leave its parts listed under the wrong init segment.

A site judges by what it has heard, so [the stores check it again](two-formats-in-one-segment.md).

**Cost.** The rest of that segment rests on the old format's last encoder, and is a gap if there is none. A part that ends while both formats are on offer is [a bug of its own](part-between-two-formats-is-lost.md).
On a channel with parts, an outvoted encoder is refused with its media, and no longer with its init segment.

**Tests.** `TestWithPartsOrASlateOnlyADeclarationChangesTheFormat`, `TestASegmentHasOneFormatWhicheverSitesBringItsParts`
