# I-frame playlists

**Problem.** Apple's authoring rules require I-frame playlists, and its players need them to scrub and to show previews. We had none.

| Option | Result |
|---|---|
| Byte ranges into the segment, with the first frame's end in the outcome | Not built. It changes the outcome, the wire and the archive's index. Slots of the first release have no such offset, and a folded row would no longer be one row for a stretch of slots. A range that stops inside an `mdat` also leaves the player a `moof` that names samples which it never gets. |
| Byte ranges found by reading the segments | Not built. A playlist would need media to be rendered: 86,400 reads for the longest one. |
| A URL for each first picture, cut when it is asked for | Chosen. No format changes, old recordings have it, and the playlist is a function of the outcomes that the media playlist already uses. |

The playlist lives in a folder, `iframe/`, laid out as the track's own. Its relative URLs then need no change, so it is
the media playlist with one more tag, and the two cannot disagree on a gap or an init segment. An entry is answered by asking for the whole segment
and cutting the answer, so every rule for holding, refusing and expiring a segment holds for it with no code of its own.

The cut reads no init segment. The first release kept encoders' own bytes, so the track's number comes from the fragment.
The picture is given its slot's length, so that a player's buffer has no holes between entries.

**What it costs.** The packager loads a whole segment to serve one picture. `BANDWIDTH` is the track's own peak: a still
scene's first picture is nearly all of its segment, so no smaller figure is safe without sizes in the outcome.

**Checked.** ffmpeg decodes each entry to the same checksum and time as its segment's first picture: for the stand-in with a
gap, for x264 with parts and a change of encoder in mid-segment, and for the first release's archive. Once, by hand, Shaka's `trickPlay(4)` and hls.js's
I-frame player each played entries of a recording with no error, and neither asked for the playlist in normal play. Not tried: Safari or an Apple TV.
