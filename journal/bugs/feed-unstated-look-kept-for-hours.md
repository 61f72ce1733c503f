# After a feed went from HLG to no stated colour, its SDR pictures were published as HLG

**Found by** a model-run test of [the fix for a look that few keyframes state](feed-unstated-look-makes-gaps.md), which had caused it. It was in no release. A shape that was no longer stated stayed too.
And a run that started at a keyframe which stated nothing published an HLG slot as SDR.

**Cause.** What a keyframe left out was taken from the run, for as long as that lasted and no longer.

**Fix.** The channel remembers colour, range and shape, and how the feed states each. After four keyframes in a row that state one, the first without it is a change.
If it has come back within 10 s of its last statement, or fewer have stated it, it lasts for 10 s of the feed, [until eight in a row state it](feed-sparse-for-ever.md). A run that starts on a remembered look has it written into its filters.

**What failed.** Memory alone was not enough for HEVC. ffmpeg 5.1 forgets its colour at each keyframe that states none, and converted those pictures from BT.601. So such a feed's runs are always told.

**Cost.** Some cases cannot be told apart when the picture comes. A feed that states its look now and then, and stops for good, keeps it for 10 s. An encoder that starts at a keyframe which states nothing
takes it at its word, since waiting would break the promise to rejoin within a segment. If an encoder first meets such a keyframe after four that state the look, it takes that for a change, once.
In HEVC, that first keyframe [cost the site the video of its slot](feed-unstated-look-costs-slots.md), unless it opened it.

**Since then,** [converting to the declared format](../converting-feeds.md) has replaced that fix.

**Test.** `TestAChangeOfVideoFormatIsFollowed` and `TestAFeedThatSeldomStatesItsFormatKeepsTheDeclaredOne`
