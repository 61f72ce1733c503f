# The playlist of a track that was never fed names an init segment that answers 404 (open)

**Found by** a model reading the manifests. All of such a playlist's entries are gaps, under `EXT-X-MAP:URI="init.mp4"`. By its source, hls.js asks for a map even for a gap; no player was run.

**Cause.** Gaps with no media before them are listed under the track's first init segment, which [does not exist yet](init-segment-before-start.md).

**Fix.** None. A channel with a slate, and DASH, name an init segment that exists.

**Not chosen.** These were reasoned, and not built. A stand-in under `init.mp4` would give that URL two bodies, and a player would keep the wrong one. Naming `gap/init.mp4` for all opening gaps would rewrite
recordings that are already published, and ffmpeg, which keeps a playlist's first init segment, would then fail on the media behind them. Naming it only while the track is unfed would rewrite a growing playlist
when media came, and make live ones differ between regions: one that has undecided slots behind its window does not know.

**Cost.** None.

**Test.** `TestThePlaylistOfATrackThatWasNeverFedNamesNoMissingInitSegment`
