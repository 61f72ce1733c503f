# The playlist of a track that was never fed can name an init segment that answers 404

**Found by** a model reading the manifests. All of such a playlist's entries are gaps, under `EXT-X-MAP:URI="init.mp4"`. In Chromium, hls.js asks for that map, and gets the 404.

**Cause.** Gaps with no media before them are listed under the track's first init segment, which [does not exist yet](init-segment-before-start.md).

**Fixed for outside encoders.** Stores mark a gap that they decide before its track's first media, and a playlist that opens on one has no map until media comes.
On real processes the `start=` playlist then only grew, and ffmpeg read every picture of the recording. A channel with a slate, and DASH, name an init segment that exists.

**What that left.** Gaps without that mark: an older release's, the stand-in's, and the slots before a track joined the ladder. Playlists that open on those are published with that line.

**Tried,** on real processes:

| Build | Result |
|---|---|
| `init.mp4` redirects to `gap/init.mp4` until the track is fed | No 404, but hls.js showed no picture. A client that follows it gets two bodies under one URL. |
| Opening gaps have no map in any playlist | hls.js played. But it takes a line out of every published playlist that opens on a gap, fed or not. |
| A live window of only gaps has no map | A model-run test found that a fed track's playlist then lost the line in a long gap, and [regained it in front of listed parts](map-inserted-before-a-gap-part.md), in 6 channels of 6. It was undone, and that test passes. |

**Cost.** None but the mark's.

**Closed.** Every channel's gaps are now marked before their track's first media, and later ones [name an init segment](../declared-formats.md) that exists. A playlist that opens on slots without the track has no map,
if they have a presentation record. Playlists that open on an older release's gaps keep the line that they were published with.

**Tests.** `TestThePlaylistOfATrackThatWasNeverFedNamesNoMissingInitSegment`, `TestARecordingOfATrackThatWasNeverFedNamesNoMissingInitSegment`, `TestARecordingThatOpensOnAGapHasTheMapThatTheGapNames`,
`TestGapsThatNameNothingKeepTheMapThatTheyWerePublishedWith`, `TestATrackThatHasHadMediaKeepsItsMapThroughAWindowOfGaps`
