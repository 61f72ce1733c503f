# A slot has no sound if the feed's sound begins just as it does (open)

**Found by** a model, in reading what [an earlier fix](feed-sound-short-at-keyframe.md) left, and shown in a test. It was not run on real processes.

**How it shows.** A feed begins at a slot's start, with nothing before it. That slot's pictures are whole, and its sound is a gap.

**Cause.** A run's first 80 ms of sound do not count as whole, since each encoded frame overlaps the one before.

**Not tried.** Padding with silence. A site cannot tell whether the feed began there or only reached it there, and in the second case its copy would rank with whole ones.

**Test.** `TestAFeedThatBeginsWithASlotHasItsSound` is marked, for that slot.
