# A break that falls due while its feed stalls starts before its picture (a limit)

**Found by** `TestSlotsAndBreaksAreThoseOfANaiveModel`, in 1 story of 150, after [cues were placed anew](cue-keeps-its-old-anchor.md). A second reading, by a model that did not write the argument, found that it holds.

**Why no fix can exist.** Take two runs in which the cue reaches every store, and the feed then stops just before the splice, for over three segments. In one the pictures are lost, and in the other they are only held up.
No node can tell them apart before promise 5 makes it list the splice's slot. In the first the break must be on that slot, as [the manual promises](../../docs/ad-breaks.md#what-holds-through-faults). So it is there in the second too, and promise 3 keeps it there.

**What the product does.** The break [runs on until its last picture](stall-ends-a-break-early.md), and encoders log that the feed stalled in it.

**Test.** `TestABreakEndsAtItsPictureThoughItsFeedStalls` demands one break, at the cue's first time. It replaces the marked test.

**The same holds for an end.** A break that runs out early in a stall ends on that gap, before its last pictures, since they may as well have been lost. A model-run test saw that on real processes, with a break of 6 s and a stall of 10 s.
`TestABreakThatRunsOutInAStallEndsOnceAndOnTime` demands that it ends once.
