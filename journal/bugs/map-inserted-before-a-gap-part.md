# A playlist of parts gained an `EXT-X-MAP` in front of a gap part that it had listed

**Found by** a model-run test of viewers.

**Cause.** A segment was listed under the init segment of its first saved part, and HLS wants that tag before the segment's first part. If that part was a gap, and an encoder came back with another init segment, a line was inserted.

**Tried.** Writing the tag between the parts is not valid HLS. Holding the gap parts back would leave tracks at different parts. The bug was then called a limit, on the wrong assumption that every saved part must be listed as playable.

**Fix.** A segment that opens with a gap gets its map at once. It is that of the segment before, or else the one that the gap names. Later parts with another init segment are listed as gaps.
Going by the last media in the window would turn such a gap back into media when that left the window. Gaps from before a track's first media name no init segment, so that first map [still comes late](unfed-playlist-names-missing-init.md).

**Cost.** HLS hides saved parts of a segment that is a gap anyway. In one run with half-second parts, hls.js stalled for 2.5 s and lost the whole segment, where players had stalled for 0.6 to 1.9 s. Shaka stalled for 0.5 s.
During an upgrade, packagers of the two releases list those parts differently.

**Tests.** `TestNoLineIsInsertedBeforeAListedPart`, `TestPlayersCrossAChangeOfEncoderAfterALostPart`
