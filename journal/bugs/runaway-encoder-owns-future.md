# One encoder that ran faster than real time had its pictures published for minutes in place of two live ones

**Found by** a model-run test of ingest. The last site in the order sent 300 slots of a test pattern in a few seconds. An upload 594 s ahead got 200, and the pattern was still on air after the encoder had been put right.

**Cause.** The clock checked `max_source_skew` only for a timestamp over a segment away, so small steps walked it anywhere. And a site waited for its own copy for only a segment after it had heard of another, which for such a slot was before the slot began.

**Fix.** The clock has a ceiling: the host's clock plus the skew, or, after the host's clock has stepped back, its old ceiling going on in real time. A lone copy that exists a segment before its slot's end, by both a site's input and its host's clock, is *premature*. It starts no timer, its site comes last, and it is fetched only when no live site can still make the slot.

**Wrong guesses.** Judging the encoder's pace at its own store cannot tell 1.1 times real time from jitter; only the other sites can. Half a segment as the threshold caught store tests that send whole slots ahead of their clocks, and is within what inputs differ by.

**Cost.** A premature copy that is the only one is listed at the deadline. Within the skew, a runaway still takes disk for its copies.

**Tests.** `TestCopiesFromTheFutureDisplaceNoLiveOnes`, `TestACopyFromTheFutureIsStillBetterThanAGap`, `TestTimestampsThatOutrunRealTimeCannotWalkTheClockPastItsSkew`.
