# A copied track loses the segment in which its sender leaves (open)

**Found by** the fix of [a missing picture](missing-picture-costs-a-copied-segment.md), on a cluster. Encoded tracks fill that segment with their last picture.

**Cause.** A segment that lacks pictures is encoded when the next one's first picture shows that. At a push's end none comes, and only a run that is still reading starts such work. A replay from disk starts none either.

**Not fixed.** The last segment would have to be handed to an encoding run before the runs are padded.

**Test.** `TestACopiedTrackHasTheSlotInWhichItsSenderLeaves`.
