# A break that falls due while its feed stalls starts before its picture (open)

**Found by** `TestSlotsAndBreaksAreThoseOfANaiveModel`, in 1 story of 150, after [cues were placed anew](cue-keeps-its-old-anchor.md). That test excuses this case.

**Cause.** Until the feed returns, a stall looks like a loss, after which the cue's first time is right. So the break is listed on the gap, and cannot be moved.

**Not fixed.** Holding the break back until the feed returns would list it late after a loss, so that viewers got a slate in place of advertisements. No node can tell the two apart before promise 5 makes it list the gap.
So this may be a limit, but nothing reports yet that the break was early.

**Test.** `TestABreakThatFallsDueInAStallStartsAtItsPicture` is marked. It fails if the break is lost, repeated or off by more than the stall.
