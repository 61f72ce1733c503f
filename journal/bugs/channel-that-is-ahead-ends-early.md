# A channel that is ahead of the clock ends early (open)

**Found by** the model that let channels [stay ahead](../staying-ahead.md), as a cost of that design.

**How it shows.** A feed is 6 s late for a while, and catches up. The last 6 s that come before the channel's booked end do not air. They stay in the encoders' files. The lead can be up to 30 s.

**Cause.** An end is a slot, and the feed's pictures now lie that much later than they came.

**Why it is open.** The end would have to move with the lead. It is in the control log, which the voters do not write to, and a later end needs the word of two sites. Until then, book a match's end with a margin.

**Test.** `TestAChannelThatIsAheadAirsAllThatCameBeforeItsEnd` is marked. It allows no other picture to be lost.
