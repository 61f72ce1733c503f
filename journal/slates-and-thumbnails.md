# An operator's slate, and thumbnails

## The problem

A blackout could only show grey, and nothing gave a player's seek bar or the console's wall a picture. Both must be the same bytes in every region, for ever, and the plan cannot give that: a packager may have missed a change of it.

So the choice is in each slot's presentation record, as blackouts are. A channel that asks for neither has the record that it had.

## Who codes the slate

| Option | Result |
|---|---|
| Packagers code raw samples (`I_PCM`) | Not built. One picture of 1080p is 3 MB, in every segment or part. |
| Packagers get intra encoders of our own, for H.264 and HEVC | Not built. It is some 500 lines that could never change, and the stored picture must be lossless, since Go does not promise a JPEG decoder's bytes. |
| Packagers run ffmpeg | Not built. Two versions of x264 give different bytes. |
| The command line runs ffmpeg once, and the plan holds coded frames | Chosen. Packagers copy bytes, and ffmpeg reads every ordinary picture. An API client must get the value from the command. |

The frames carry their parameter sets, with ids that others leave free, so init segments and manifests do not change. x265 cannot choose ids, and its sets would replace those of the next part, so HEVC with parts stays grey.

The record holds the frames themselves. With only a digest there, stores, packagers and archives would each need to fetch, keep and prune one more kind of named thing. The price is a copy for each new key, which the limit of 128 KiB bounds.

**A wrong guess.** That a slate could always keep to its track's bitrate. A test channel's part allows 500 bytes, which even a plain picture exceeds, so there is a floor of 4 KiB.

## Who makes thumbnails

| Option | Result |
|---|---|
| Encoders upload a track of images | Not built. It is a new kind of track in ingest, the vote and the archive, it costs whether or not anyone looks, and outside encoders send none. |
| I-frame playlists | They exist, but are encrypted, and DASH has no form of them that dash.js reads. |
| Packagers decode on demand | Chosen. A request goes through its segment's checks, so delays, takedowns and retention need no new rule. |

ffmpeg only decodes, which the standards define to the bit. Its scaler is not so defined, so scaling and colour are ours, in integers. A test pins the JPEG's bytes against a change in Go's encoder.

A tile has one picture, since a Period can start at any slot and would misalign a grid.

**Found in a player.** Shaka loads the thumbnails' playlist before any other, and takes its distance from live from that. With no `PART-HOLD-BACK` there, it stayed 5.9 s behind on a channel with parts, and gave no thumbnail. The playlist now repeats the hold-back.

## A second reading

**Fixed.** Thumbnails shared a pool of jobs with every channel's cuts, slates and rewinds, and each read its segment before it waited for a decoder. In a simulated flood of 10,000, a live cut segment was refused.
Each channel now has a small pool of its own for them, so few hold media, and channels take turns at the decoders. ffmpeg also has a limit on a picture's size.

ffmpeg 5.1 and 9.0 decoded the same bytes from nine kinds of H.264 and HEVC, with full range, interlacing, 4:2:2 and 10 bits among them. Both refuse H.264 in RGB.
