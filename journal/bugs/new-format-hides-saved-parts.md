# After a lost part, HLS hides the rest of a segment if its format has changed (open)

**Found by** the model that fixed [the inserted map](map-inserted-before-a-gap-part.md), which caused it. The parts are saved, so it breaks promise 4.

**Cause.** A segment that opens with a gap gets its `EXT-X-MAP` at once, and a part in another format cannot play under that.

**Not fixed.** A later map would rewrite the playlist, and one between parts is not valid HLS. Holding the gap back would leave tracks at different parts.

**Test.** `TestNoLineIsInsertedBeforeAListedPart` is marked. It fails if any part beyond that segment is hidden.
