# After a lost part, HLS hid the rest of a segment if its format had changed

**Found by** the model that fixed [the inserted map](map-inserted-before-a-gap-part.md), which caused it. The parts were saved, and `low-latency.mpd` listed them.

**Cause.** A segment that opens with a gap gets its `EXT-X-MAP` at once. It took that of the segment before, under which a part in another format cannot play.
So a second lost segment also went back to an older encoder's map, and a track's first map came in front of gaps that were listed already.

**Wrong guess.** That it was a limit, since a gap may be due before any node knows which format comes back. A second model's reading found that a gap waits 1.5 segments, so the later parts are usually saved first.

**Fix.** Stores have such a gap name the init segment of its segment's next media, or of the last media if the format stays. The map follows the gap, so it no longer depends on the window.
Parts that come after the gap is decided are [a bug of their own](late-parts-in-a-new-format-are-hidden.md).

**Cost.** None.

**Tests.** `TestALostPartThatOpensASegmentNamesAnInitSegmentForTheRest`, `TestNoLineIsInsertedBeforeAListedPart`
