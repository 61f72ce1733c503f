# Two stores that missed a move before a channel started could give a slot two outcomes

The first release's manual, which a model wrote, had it among its limits.

**Cause.** Each store took a channel's first voters from its own file.

**Fix.** Each site has one founder, whatever the files say. See [benches.md](../benches.md).

**Cost.** Not measured.

**Test.** `TestNewStoresStartAChannelThatNamesThemWithNoWordFromTheOldOnes`, `TestASiteHasOneFirstVoterThoughAMoveIsPlannedTwice`
