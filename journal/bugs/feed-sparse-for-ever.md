# After a short spell with no stated colour, an HEVC feed lost a slot at every change of matrix

**Found by** a model-run test of [the fix that remembers a feed's look](feed-unstated-look-kept-for-hours.md), which had caused it. It was in no release. After 4 s of untagged pictures, each later change between
BT.709 and BT.601 was a gap at all sites. A later change to untagged pictures was followed 10 s late, so SDR went out as HLG for that long.

**Cause.** A feed that had left its colour out and stated it again counted as stating it only now and then, however many keyframes stated it afterwards. Every HEVC run of such a feed is told its colour, and converts no other.
The memory of HLG that is stated by SEI had the same mistake.

**Fix.** Eight statements in a row end that habit, for colour, range, shape and SEI alike. A run that was told its colour then hands over to one that reads it.
Such a run also finishes the slot in which a remembered matrix lapses, since the pictures state no other.

**Cost.** One more handover. A feed that left its look out only after eight or more statements was taken at its word each time, which for shape or HDR [cost slots](feed-unstated-look-costs-slots.md). Four would be too few: a feed that leaves out every fifth would never be recalled.

**Since then,** [converting to the declared format](../converting-feeds.md) has replaced that fix.

**Test.** `TestAChangeOfVideoFormatIsFollowed` and `TestAFeedThatSeldomStatesItsFormatKeepsTheDeclaredOne`
