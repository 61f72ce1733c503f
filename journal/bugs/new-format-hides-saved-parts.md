# After a lost part, HLS hides the rest of a segment if its format has changed (a limit)

**Found by** the model that fixed [the inserted map](map-inserted-before-a-gap-part.md), which caused it. The parts are saved, and `low-latency.mpd` lists them.

**Cause.** A segment that opens with a gap gets its `EXT-X-MAP` at once, and a part in another format cannot play under that.

**Why it is a limit.** Take two runs that are alike until a segment's first part is due to be listed as a gap, with no encoder sending. In one the old format then comes back, and in the other a new one.
HLS puts a segment's map before its first part, so the runs need different maps, and no node can yet tell them apart. Changing the map later breaks promise 3, and waiting for the next part breaks promise 5.
The playlist marks what it hides with `GAP=YES`, and the segment as a whole is a gap anyway. No second model has checked this yet.

**Test.** `TestNoLineIsInsertedBeforeAListedPart` pins which parts are hidden.
