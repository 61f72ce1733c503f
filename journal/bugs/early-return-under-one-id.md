# Under one event id, a return in a break's first second may be taken for the one before (a limit)

**Found by** a model, in reading what [an earlier fix](next-break-lost.md) left.

**How it shows.** A break runs out with no return, and the next follows directly under the same id. A return in that one's first second does not end it. It does if the first break had its own return, or if the ids differ.

**Why no fix can exist.** The first break's return, a little late, is the same section at the same time. Sources do send that, and taking it for the second's loses a whole break. Only the length of that second is a choice.

The argument has had no second reading.

**Test.** Two cases of `TestSignalsBecomeBreaks` send that return, and `TestABreakThatFollowsDirectlyCanBeEndedEarly` holds the bounds.
