# Manifests that describe the media

## The problem

The first manifests described one ladder: the stand-in's. With AAC beside AC-3 hls.js played nothing, dash.js took a second language for a
bitrate, `BANDWIDTH` was whatever the file said, and a track had one init segment for life. A model-made comparison with the specifications listed
the rest. Each of its rows is settled below.

## A change of init segment

A manifest must stay a function of outcomes, and must not wait for the slots that a pause has left undecided.

| Option | Result |
|---|---|
| HLS: `EXT-X-DISCONTINUITY` | Not built. Its sequence number counts every change since the channel began, so it needs the whole backlog. A count that jumps at a pause does not work either: a window can hold slots from both sides of the mark. |
| **HLS: a new `EXT-X-MAP` alone** | Timestamps run on, so the tag is a "should". hls.js and Shaka cross with no stall and no slipped frame. |
| DASH: a Period, whose start is found from the window alone | Impossible, for the reason in [pauses-in-dash.md](pauses-in-dash.md). Drills with differing encoders showed the start sliding. |
| **DASH: a Period, and a hash of the last row's init segments in the bookmark** | The walk back to a Period's start already reads every row up to a pause or a gap, so comparing neighbours waits for nothing more. It costs a number beside each floor. Both players cross with no stall. |

This was measured with two slots that do not decode under the init segment around them, live and as a recording, and with x264 going from
Baseline to High with B-frames in a real cluster.

ffmpeg skips every init segment after the first, and ignores a discontinuity too. So the tag would not have mended the 49 frames that it lost at a slate. The slate now carries its
parameter sets in its first frame, under the highest ids, which leaves the encoder's own in place. A change of the encoder's settings still defeats
ffmpeg on HLS, since we alter no sample. A clip does carry the parameter sets along, as well as a description for each init segment.

## The slate's codec

An H.264 slate in an HEVC track is a change of codec, which few players cross, and its `CODECS` would rule the variant out for some. A grey picture is cheap
in any codec: for HEVC it is an IDR frame of about a bit for each 32×32 block, which took an arithmetic coder of 90 lines. Silence in AC-3 and E-AC-3 is a frame
whose SNR offsets are zero. ffmpeg decodes 15 kinds, each under its own init segment and under the encoder's, with CRC checks on. The same frames fill a clip's gaps.

The codec has to come from somewhere. A key in the file would be wrong by default. Naming the codec in the slate's URL would rewrite the playlist when a track
is first fed. So ingest holds a track's family and layout fixed, any init segment tells them, and the URL stays the same. The price is a track of which a packager knows no
init segment at all. Its slate is then H.264 or stereo AAC, cached for a second, and the Periods of its gaps lack its language. Letting a gap's outcome name an init segment would close that.

## Groups and sets

Tracks are split by what a player must decode (codec, channels, HDR) and by what a viewer chooses (language, role).

- A lost track used to be set aside whenever its kind had any media. With two codecs that leaves a player with no sound that it can decode, and with two
  languages it changes language. Now it is set aside only if its own set has media.
- HLS wants the same members in every audio group. We do not fill a Dolby group with another language's AAC, since a group of mixed codecs is the fault that
  we began with. Members that mean the same share a name.
- `BANDWIDTH` in a live master rises, in steps of a fifth, above any segment in the window. An MPD's figure should hold for a Period, and a recording's rows
  are kept without sizes, so those use the file's figure, with an alarm.

## Rows of the comparison that we did not follow

| Row | Why |
|---|---|
| 59.94 and 29.97 share a set without being aligned | The first promise fixes both sets of boundaries. Two sets would stop players from switching between them, and the descriptor that permits it also asserts alignment. So the set stays, and claims `segmentAlignment` only where it holds. |
| `miss` segments are forbidden by DASH-IF | The form that it asks for stops dash.js: [gaps-in-players.md](gaps-in-players.md). |
| ExoPlayer does not resolve a relative `UTCTiming` | An absolute one would have to name a host. Regions that have a `url` follow the relative entry, absolutely. |

For ExoPlayer we repeat the relative `Location` last, and give a set of gaps the role `alternate` and priority 0. Neither was tried on it.

## Ranges and ends

A range on air has to turn into a recording under its viewers, and a Period's start may not move. So every MPD with `start=` now counts from its own first slot,
which is its `availabilityStartTime`. All four players play through the change to the end. The playlist's type goes from `EVENT` to `VOD` at that moment, which HLS does not list
among the allowed edits, and which no tested player minds. Keeping `EVENT` would have changed every recording.

The live MPD cannot do the same, since its Period may have begun days ago. It stays dynamic for those who are watching, and becomes a static recording of the last window
once that has expired by the clock. It is the one manifest that depends on a clock.

## Clips

Fragments with no index must be read through to be opened, and Chromium plays a file's sound without a break, so it ran early by the length of each gap. A `sidx` would have mended only the first. A clip is now a plain MP4. Its index goes in room
that is set aside from the playlist's frame counts, 16 bytes a frame, so nothing is written twice. ffprobe reads 2% to open one, as for ffmpeg's own `faststart`, and sound leads by the same -0.02 s with a gap as without.
