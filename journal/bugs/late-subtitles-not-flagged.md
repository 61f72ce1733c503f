# Subtitles that came late were served empty, and no manifest said so

**Found by** a model's reading of the manual against promise 4.

**Cause.** Manifests were the same whether or not subtitles came, so an outage looked like silence.

**Fix.** The empty segment is flagged as the slate is: by a date range in its HLS playlist, and by `FailoverContent` in DASH. Slots from before the version gate opened stay as they were.

**Not chosen.** By its source, hls.js answers `EXT-X-GAP` on any track by seeking another variant, though the pictures are whole. Late subtitles are not kept, since a URL has one body.

**Cost.** A line for each such segment, and more rows in memory for a recording whose subtitles come and go.

**Test.** `TestMissingSubtitlesAreFlaggedAndChangeNothingElse`.
