# A playlist of parts gains an `EXT-X-MAP` in front of a gap part that it had listed (a limit)

**Found by** a model-run test of viewers, as a lead, which a test of the playlist confirmed.

**Cause.** A segment is listed under the init segment of its first saved part, and HLS wants that tag before the segment's first part. If that part is a gap, it is listed before the
next part's init segment is known. So when an encoder comes back with another in mid-segment, a line is inserted. Only gap parts lie behind it: no saved part changes its init segment, and no entry its URL or length.

**Tried.** Writing the tag between the parts was built. The playlist then only grows, but it is not valid HLS: `TestNothingListedChangesAsPartsJoin` failed with "it comes after its segment's first part".

**Not built.** Keeping the earlier init segment would list saved parts under one that may not decode them, and under another once the earlier media has left the window.
Holding back a segment's opening gap parts until one is saved would be valid. But tracks would then be at different parts, which rendition reports, blocking reloads and the judges rule out, and a gap would be listed up to a segment later.

**Why it is a limit.** Take two runs that are alike until a segment's first part is decided as a gap. In one, the next part comes from the encoder that was on air. In the other it comes from an encoder whose
init segment does not decode the first one's pictures. The gap part must be listed before either is known, since a later part may be a gap too, and every track is listed at the same part.
HLS puts a segment's `EXT-X-MAP` before its first part. Whichever map is in force there, it is wrong for the saved parts of one run, unless a line is inserted. A declared format does not help:
two encoders in one format still have other parameter sets. Neither does the init segment that the gap names, which is only that of its format.

**What it costs.** No entry changes its URL, length or init segment, and only gap parts lie behind the new line. Chromium played a scripted origin that lost a segment's first part of 0.5 s, with two settings each of hls.js and Shaka, and with and without the change of encoder.
In those eight runs, players stalled for 0.6 to 1.9 s and skipped 0.5 to 1.3 s. Each went on with pictures and sound, and lost less than the segment that is a gap anyway. Safari and ExoPlayer were not tried.

**A second reading,** made by a model that did not write the proof. It holds, given two rules: a gap part is listed as soon as it is decided, and every saved part is listed as playable.
The proof leaves out a playlist that gives up the second rule. It could keep the earlier map, and list the other encoder's parts of that segment as gaps too. That only grows and is valid, but hides saved media.
So some cost cannot be avoided, and the inserted line is the only one of the three that neither delays nor hides a part. The manual states it.

**Tests.** `TestOnlyAMapIsInsertedBeforeAListedPartAndOnlyIfThatIsAGap`, `TestPlayersCrossAMapThatIsInsertedBeforeALostPart`
