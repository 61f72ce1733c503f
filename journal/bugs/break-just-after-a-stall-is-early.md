# A break that falls due just after a stall can be listed ahead of its picture (open)

**Found by** a model's sweep of `TestSlotsAndBreaksAreThoseOfANaiveModel`, in 4 of 2,000 seeds. Those fail on `c35a30af` too. It was not run on real processes.

**How it shows.** A feed stalls for 3 to 4 s, and does not catch up. A break that was due up to a second after the stall is listed then, on the gap, and its picture airs a stall's length later.

**Cause.** A cue is stated again only once the feed has settled at its new delay and has a new anchor, which takes over a second. The slot may be decided before that. The test decides a gap sooner than stores do, so they would show it less often.

**Not tried.** The encoder knows that the picture has not come, and could say so while the slot is still open.

**Test.** `TestABreakThatFallsDueJustAfterAStallStartsAtItsPicture` is marked.
