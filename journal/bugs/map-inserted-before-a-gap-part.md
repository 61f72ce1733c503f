# A playlist of parts gained an `EXT-X-MAP` in front of a gap part that it had listed

**Found by** a model-run test of viewers.

**Cause.** A segment was listed under the init segment of its first saved part, and HLS wants that tag before the segment's first part. If that part was a gap, and an encoder came back with another init segment, a line was inserted.

**Tried.** Writing the tag between the parts is not valid HLS. Holding the gap parts back would leave tracks at different parts. The bug was then called a limit, on the wrong assumption that a part needs its own init segment.
Listing all of another encoder's parts as gaps was built too. It hid saved media, which the judges count against promise 4, and hls.js stalled for 2.5 s and lost the whole segment.

**Fix.** A segment that opens with a gap gets its map at once. It is [the one that the gap names](new-format-hides-saved-parts.md). Later parts play under it, as after any change of site in mid-segment, since they carry their parameter sets. Only one in another format is listed as a gap.
Going by the last media in the window would turn such a gap back into media when that left the window.

**Cost.** HLS may [hide late parts in a new format](late-parts-in-a-new-format-are-hidden.md). In one run with half-second parts, hls.js stalled for 1.8 s and Shaka for 0.7 s, as before.

**Tests.** `TestNoLineIsInsertedBeforeAListedPart`, `TestPlayersCrossAChangeOfEncoderAfterALostPart`
