# The ffmpeg script never aired a picture of a source that was 20 s late

**Found by** a model-run test of clients and connectors. Most of the sound aired.

**Cause.** The script moves ffmpeg's first frame back to a known place, which it chose by the host's clock, and drops every frame before that. The upload was empty meanwhile, so the store ended it after 12 s. The script then began again with a later place.

**Fix.** ffmpeg prints the number of its first frame. If that is too early, the script starts it again at once, and allows for that lateness from then on.

**Not chosen.** Probing the feed before each start, which would delay every restart. A place that is always two minutes back, which a store with a smaller `max_source_skew` refuses.

**Cost.** One more start of ffmpeg, when a source is first seen to be late.

**Since then.** The script no longer takes a feed, so its tests of that have gone.
