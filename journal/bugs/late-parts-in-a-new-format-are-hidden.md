# HLS hides parts in a new format that come after their segment's opening gap (open)

**Found by** the model that fixed [the usual case](new-format-hides-saved-parts.md). The first part must be lost, and no later one may have come when its gap is decided.
If the parts are a track's first they are listed, but the playlist's first `EXT-X-MAP` then comes in front of that gap.

**Why the stores cannot know.** Take two runs that are alike until promise 5 makes the stores list the first part's gap, and whose later parts have different formats. HLS wants the segment's map before that gap, and promise 3 forbids changing it afterwards.
Each run needs the map of its own format, so one of them has a map that its parts cannot play under, and must hide them.

The gap could wait for the segment's last part. That would add up to a segment to every such stall, and leave less of promise 5's three segments for an absent site.

A second reading, by a model that did not write the argument, found that it holds. With four parts in 2 s, the last ends 1.5 s after the first and may be awaited for 4.75 s, so the first one's gap would be listed after 6.25 s. Any shorter wait leaves the two runs.

**Narrowed.** A change that is not declared is now [refused](../refusing-at-ingest.md#which-format). The two runs remain only for a track's first segment, and the first after a declared change, in what the ladder leaves undeclared.
Gaps from before a track's first media still gain the playlist's first map, as they do without parts. No entry changes.

**Test.** `TestNoLineIsInsertedBeforeAListedPart` fails if any part beyond that segment is hidden.

**On a real cluster** with a slate, an encoder sent a track's first parts only once their segment's opening slate was listed. Its pictures had other parameter sets than the slate, and its sound was 512 ticks late.
Nothing was hidden: ffmpeg decoded all 60 frames of that segment under the listed map, the next segment had the encoder's own, and hls.js, dash.js and Shaka played on into the programme. Parts that must be hidden were not produced there, so only the unit test covers those.

**Reopened** by a model's review of the limits. A booking with parts that leaves its formats undeclared can be refused. That is not built. `TestSavedPartsInANewFormatAreListedAfterTheirSegmentsOpeningGap` is marked, and such a refusal would replace it.
