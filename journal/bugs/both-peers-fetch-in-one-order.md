# After a pause, both peers fetched the same slots from the one site that had them

**Found by** simulator seed 7200004966, when [the encoders' spool](../encoder-spool.md) changed its course. One new store had the only copies of 166 channels. Its link was full for 6 s, with about 670 fetches a second, and live came back too late.

**Cause.** Two sites that fetch from one are meant to start at opposite ends of the channels. That only broke ties between slots that start in the same millisecond. Channels with different epochs have none, so both sites went in one order, and most slots crossed that link twice.

**Fix.** Slots that start within one slot's length share a place in line.

**Wrong guess.** That the spool's uploads took the link. They are at one site, and came to a few slots of each channel. The seed was as late when they had the lowest priority.

**Test.** `TestTheSeedsThatASweepFoundLateAreOnTime` has the seed, but the fix also changes its earlier course.
