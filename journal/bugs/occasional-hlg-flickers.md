# HLG that only some keyframes state flickers in a track that is not HLG (a limit)

**Found by** a model, in reading what [an earlier fix](feed-hlg-in-sei-not-followed.md) left, and shown in a test. It was not run on real processes.

**How it shows.** A feed's parameter sets say BT.2020 SDR, and only some keyframes have the SEI message that says HLG. In an SDR track, the other groups of pictures are converted as SDR, so the brightness jumps to and fro. A track that declares `colour: hlg` is right.

**Cause.** The encoder [remembers nothing](../converting-feeds.md) of earlier keyframes, so that every site makes the same pictures.

**Tried.** Holding the message for 10 s. That cost a site which had just started a slot or two, and followed a real return to SDR late.
Holding it for as long as the parameter sets say BT.2020 SDR. A real return to SDR was then converted as HLG, in both such cases of `TestAChangeOfVideoFormatIsFollowed`.
The two feeds have the same headers until a later keyframe states HLG again, which is too late for live.

**What settles it.** `feed.colour: hlg` says which of the two feeds it is. Without that, each keyframe is taken at its word.

**A second reading,** by a model that did not write the argument, found that it holds. Until the next message the two feeds can be the same bytes, so any default converts one of them wrongly.

**Test.** `TestHLGThatOnlySomeKeyframesStateIsAllConvertedToSDR` has the feed with the key and without.
