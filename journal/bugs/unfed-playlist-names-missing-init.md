# A `start=` playlist of a track that was never fed names an init segment that answers 404 (open)

**Found by** a model reading the manifests. All of such a playlist's entries are gaps, under `EXT-X-MAP:URI="init.mp4"`. In Chromium, hls.js asks for that map, and gets the 404.

**Cause.** Gaps with no media before them are listed under the track's first init segment, which [does not exist yet](init-segment-before-start.md).

**Fixed in part.** A live window that has only gaps on a track names no init segment. That follows from the window alone, so regions agree. hls.js and Shaka crossed a gap longer than the window,
and joined a silent channel with the advised settings, as they did before.

**Open.** Playlists with `start=`, and recordings. Those that open on a gap are published with that line and must keep it, so only the answer under `init.mp4` could change, and any media there would be a second body.
Two fixes were built, and run on real processes whose encoders started after hls.js had opened a `start=` playlist:

| Build | Result |
|---|---|
| As it is | 404s, and no picture in 35 s |
| `init.mp4` redirects to `gap/init.mp4` until the track is fed | No 404, but no picture either. A client that follows it gets the slate's init segment, and later the track's, under one URL. |
| Opening gaps have no `EXT-X-MAP` in any playlist | hls.js played, and ffmpeg read the recording. But it takes a line out of every published playlist that opens on a gap, fed or not. |

The second would keep published playlists if a new mark, decided with each gap before a track's first media, asked for it. That was not built. It needs every packager upgraded before any store, and leaves the gaps that are already decided.

A channel with a slate, and DASH, name an init segment that exists.

**Cost.** During an upgrade, regions differ in that line of a live playlist that has only gaps.

**Tests.** `TestThePlaylistOfATrackThatWasNeverFedNamesNoMissingInitSegment`, and `TestARecordingOfATrackThatWasNeverFedNamesNoMissingInitSegment`, which is marked.
