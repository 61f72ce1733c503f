# A backlog from before a declared change of format got 412 for ever

**Found by** a model tester, with sound that went from stereo to 5.1 while one encoder was away.

**Cause.** Nothing was declared for the earlier slots, so they were held to what was on air, which by then was the new format.

**Fix.** A slot from before a change that has begun is held to the format that it was published in, if the store still knows that.

**Test.** `TestABacklogFromBeforeAChangeKeepsTheFormatOfItsTime`
