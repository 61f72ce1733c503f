# A playlist of parts gains an `EXT-X-MAP` in front of a gap part that it had listed (open)

**Found by** a model-run test of viewers, as a lead, which a test of the playlist confirmed.

**Cause.** A segment is listed under the init segment of its first saved part, and HLS wants that tag before the segment's first part. If that part is a gap, it is listed before the
next part's init segment is known. So when an encoder comes back with another in mid-segment, a line is inserted. Only gap parts lie behind it: no saved part changes its init segment, and no entry its URL or length.

**Tried.** Writing the tag between the parts was built. The playlist then only grows, but it is not valid HLS: `TestNothingListedChangesAsPartsJoin` failed with "it comes after its segment's first part".

**Not built.** Keeping the earlier init segment would list saved parts under one that may not decode them, and under another once the earlier media has left the window.
Holding back a segment's opening gap parts until one is saved would be valid. But tracks would then be at different parts, which rendition reports, blocking reloads and the judges rule out, and a gap would be listed up to a segment later.

**Cost.** None.

**Test.** `TestNoMapIsInsertedBeforeAListedPart` is marked.
