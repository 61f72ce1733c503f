# Frames of an encoder and of its restart were joined into a corrupt segment

**Found by** a model-run test of ingest. Each chunk was a request. The preferred site's encoder died after frame 29 of a slot, and came back with a keyframe at frame 20.
The published segment had 30 frames of one and 20 of the other. 47 decoded, and PSNR fell from 32 to 18 dB. Both other sites had good copies.

**Cause.** A repeat with other bytes ended only its own request. The next request repeated nothing, and had the same init segment, so it was joined.
Parked runs and remnants were joined by the same rule, also to a copy that the new encoder had begun from the slot's start.

**Fix.** A copy remembers that it was contradicted, and a request must then repeat some of its frames to carry it on. The contradicting run is kept as a remnant, so a store that restarts learns the same.
A copy that replaces one with other bytes takes no parked run, and nothing from the earlier one's connection or from another program (`ingest/rivals.go`).

**Not chosen.** Ending a slot's copy at each init segment or new connection. An encoder that only reconnects does both.

**What stays.** Two encoders that never send the same frame of a slot cannot be told apart. If the second starts with a keyframe just where the first stopped, the segment decodes.
If its first chunk is lost too, or it fills a hole before the first one's parked runs, it may not. [Runs](../runs.md) have closed that, but for [the limit](chunks-of-either-encoder.md) of uploads that name none.

**Cost.** The site has no copy of that slot, unless one encoder brings all of it.

**Test.** `TestAChunkThatMayBeEitherEncodersIsToldApartOrRefused`.
