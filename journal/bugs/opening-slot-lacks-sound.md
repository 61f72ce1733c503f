# A slot has no sound if the feed's sound begins just as it does

**Found by** a model, in reading what [an earlier fix](feed-sound-short-at-keyframe.md) left, and shown in a test. It was not run on real processes.

**How it shows.** A feed begins at a slot's start, with nothing before it. That slot's pictures are whole, and its sound is a gap.

**Cause.** A run's first 80 ms of sound do not count as whole, since each encoded frame overlaps the one before.

**Tried.** Counting sound as whole from its first frame, if that comes just before the run's keyframe. The first slot then has its sound.
It was not kept. A site cannot tell whether the feed began there or only reached it there. In the second case its first frame lacks its overlap, and the copy would be offered as complete beside whole ones. Padding with silence has the same fault.

**A limit.** Start a feed a segment before it is needed. The sound that did come is in [a file](../feed-on-disk.md).

**Test.** `TestAFeedThatBeginsWithASlotLacksSoundInThatOneAlone`
