# A copied track lost the segment in which its sender left

**Found by** the fix of [a missing picture](missing-picture-costs-a-copied-segment.md), on a cluster. Encoded tracks filled that segment with their last picture.

**Cause.** A segment that lacks pictures was encoded when ffmpeg's next output showed that, and only while the run was still reading. At a push's end no such output comes.
The same rule lost the segment before, if ffmpeg was behind, and every such segment of a replay from disk.

**Another form.** Only the moment of the sender's leaving padded the last slot. If that slot was made later, from the delay line or from disk, encoded tracks lost it too.

**Fix.** When a copying run's input ends, it looks in the feed's past for pending slots that did not come whole, and has those encoded. Replays no longer have a rule of their own.
That the sender has left is kept with the stretch of input, so whichever run makes the last slot pads it.

**Test.** `TestACopiedTrackHasTheSlotInWhichItsSenderLeaves`.
