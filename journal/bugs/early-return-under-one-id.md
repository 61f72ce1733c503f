# Under one event id, a return in a break's first second may be taken for the one before (open)

**Found by** a model, in reading what [an earlier fix](next-break-lost.md) left.

**How it shows.** A break runs out with no return, and the next follows directly under the same id. A return in that one's first second does not end it. It does if the first break had its own return, or if the ids differ.

**Cause.** The first break's return, a little late, can be the same section at the same time. Sources do send that, and taking it for the second's loses a whole break.

**Why it is no limit.** A second reading, by another model, found that this holds only for a source that does not number its breaks. An `avail_num` or `segment_num` says which break a return is for, and Lockstep reads neither.

**Not tried.** No fix has been tried.

**Test.** `TestAReturnThatNumbersItsBreakEndsItInItsFirstSecond` is marked for a break that runs to its own end. Two cases of `TestSignalsBecomeBreaks` send the late return, and `TestABreakThatFollowsDirectlyCanBeEndedEarly` holds the bounds.
