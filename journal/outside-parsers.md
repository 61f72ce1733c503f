# Which parsers are a library's

## Problem

The product, its judge and the audit each had an MP4 reader of their own, all written from one reading of the standard. A mistake in that reading would pass both judges.
`cmaf` also walked H.264's and HEVC's parameter sets by hand to find the colours, though `mpegts` already read the same fields with mediacommon.

## Decision

| Parser | Now | Why |
|---|---|---|
| The audit's MP4 | mp4ff | It is the independent witness. The drills' judge keeps its own, which allocates nothing for a sample. |
| The audit's HLS | Its own | gohlslib drops date ranges and `CUE` tags, which the audit judges. The manifests' unit tests already parse playlists with gohlslib. |
| Colours in an SPS | mediacommon | About 180 lines went. Canonical init segments hold the colours, so they had to stay the same, and did for 48 parameter sets, of which 40 state colours. 39 were made with x264 and x265, with scaling lists, sub-layers, fields and HRD among them, and the rest by other encoders. |
| Fragments in `cmaf` | Its own | They must not allocate, and the writers' bytes must never change. |

mediacommon fails on a parameter set that is cut short after its colours, which the walk did not notice. So its error is ignored, and what it had read until then is used.
