# A range's HLS master leaves out subtitles that start or end within it (open)

**Found by** a model tester, in the recording of a match whose text track was added half way. The MPD has the track, and so has the master of a range within the track's time.

**Cause.** The track's playlist has `EXT-X-GAP` in the slots that lack it, and players then leave the variant. So the master does not offer it.

**Why it is open.** Those slots must be listed and served as empty segments, as slots with no subtitles are. That changes published playlists, so it needs the version gate, and a trial in browsers. It has not been tried.

**Test.** `TestARangeOffersSubtitlesThatStartWithinIt` is marked.
