# The only site with a good feed lost its anchor while the other two were black or frozen

**Found by** `TestPlayersPlayThroughFaultsOfOneSitesFeed`, in one run. A segment of black went on air, and the good site's encoder logged its anchor again once the others had recovered. No release had the bug.

**Cause.** [Sites compare marked pictures](../marking-pictures.md). In a repetitive programme, the good site's pictures had the bytes of earlier ones, which the other two had also had. That passed for the same pictures under other timestamps.

**Fix.** A picture that two sites have once had at the same time is no proof that either's timestamps have moved.

**Cost.** During a loop, marks do not show a step of one site's timestamps that is too small to count as a jump.

**Tests.** `TestPicturesThatRepeatAreNoProofOfOtherTimestamps`.
