# After a lost part, HLS hides the rest of a segment if its format has changed (open)

**Found by** the model that fixed [the inserted map](map-inserted-before-a-gap-part.md), which caused it. The parts are saved, and `low-latency.mpd` lists them.

**Cause.** A segment that opens with a gap gets its `EXT-X-MAP` at once, and a part in another format cannot play under that.

**Wrong guess.** That it is a limit, since a gap may be due before any node knows which format comes back. A second model's reading found that this holds only if no later part of the segment has come by then.
A gap waits 1.5 segments, so the later parts are usually saved first, and the stores know their format. They are hidden all the same, which breaks promise 4.

**Not fixed.** A later map would rewrite the playlist, and one between parts is not valid HLS. The gap could name the later parts' init segment, and the map could follow that. This was not tried.

**Test.** `TestNoLineIsInsertedBeforeAListedPart` is marked. It fails if any part beyond that segment is hidden.
