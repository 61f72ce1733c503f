# HLS hides parts in a new format that come after their segment's opening gap (open)

**Found by** the model that fixed [the usual case](new-format-hides-saved-parts.md). The first part must be lost, and no later one may have come when its gap is decided.
If the parts are a track's first they are listed, but the playlist's first `EXT-X-MAP` then comes in front of that gap.

**Why no fix seems possible.** Take two runs that are alike until the gap is listed, and whose later parts have different formats. HLS wants the map before the gap, and promise 3 forbids a change, so one run has the wrong map.
The gap could wait for the segment's last part. That would add up to a segment to every such stall, and leave less of promise 5's three segments for an absent site.

A second reading, by a model that did not write the argument, found that it holds. With four parts in 2 s, the last ends 1.5 s after the first and may be awaited for 4.75 s, so the first one's gap would be listed after 6.25 s. Any shorter wait leaves the two runs.

**Test.** `TestNoLineIsInsertedBeforeAListedPart` is marked. It fails if any part beyond that segment is hidden.
