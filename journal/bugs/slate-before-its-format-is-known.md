# A slate has another format than its track if no deciding site knows that yet (open)

**Found by** model-run tests of [early gaps](early-gap-has-two-bodies.md) and [moves](slate-format-lost-at-a-move.md).

**How it shows.** The track declares no format. Either no encoder has sent an init segment, or the only site that saw a change is away. Players cross the change, and ffmpeg may need `lockstep clip`.

**Why the stores cannot know.** Take two runs that differ only in what that encoder sends later, or sent to the absent site: H.264 in one, and HEVC in the other.
The deciding sites have the same input in both until promise 5 makes them list the slate, and promise 2 then fixes its bytes. Each run needs a slate in its own codec, so one of them gets the other's.

The manifest lists the slate under its own init segment, so it says what is there. A declared format is always kept. Requiring one with `slate` would refuse cluster files that work today.

**A second reading,** by a model that did not write the argument, found that it holds.

**Since then** a channel with a slate or a blackout [refuses a change that is not declared](../refusing-at-ingest.md#which-format), which ends the case of the absent site. A slate from before any init segment stays.

**On a real cluster,** once each, ffmpeg began 14 s or more into a channel that declared nothing. hls.js, dash.js and Shaka (HLS and DASH) were watching the slate in Chromium.

| Programme | Signalling | Players |
|---|---|---|
| H.264 and stereo, in whole segments and in parts | A new map at the change | All four played on, with sound and no stall. With parts, Shaka's HLS logged failed requests, which were not traced |
| H.264 and 5.1 | A new map, and `CHANNELS="6"` | All four played on, with sound and no stall |
| HEVC | A new map, a Period for each codec, and both in `CODECS` while the slate is listed | Not tried in a browser. ffprobe decoded every frame of 6 s of the programme |

HLS has no `EXT-X-DISCONTINUITY` at the change, so the manual still says that viewers must reload after a change of codec.

**Reopened** by a model's review of the limits. A booking whose slate would have to guess can be refused, and told what to declare. That is not built. `TestASlateBeforeAnyMediaHasTheProgrammesCodec` is marked, and such a refusal would replace it.
