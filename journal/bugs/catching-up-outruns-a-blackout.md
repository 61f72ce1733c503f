# A feed that catches up just as a blackout ends can air its pictures (open)

**Found by** the model that had [stores hide moved pictures](moved-push-outlasts-a-blackout.md#stores-hide-those-segments), as a case that this leaves. A model tester then showed it on a fake clock.

**How it shows.** A feed is 6 s late from its start, and catches up 0.4 s before a blackout ends. Nearly 6 s of pictures that came during the blackout air after it.
A feed that has been late for over ten minutes is like one that began late.

**Cause.** The voters have recorded no room for such a feed. They record the move some tenths of a second after it has caught up, or once two sites are back. Its segments are whole at once, and a slot that is decided in between stays as it is.

**Why it is open.** An encoder would have to hold back each segment near a blackout that lies beyond the recorded room, or stores would have to hold back their votes. Neither has been tried.
Until then, end a blackout later by as much as its feed may be late.

**Test.** `TestAFeedThatBeganLateAirsNothingOfABlackoutAsItCatchesUp` is marked. Its feed that catches up sooner must leak nothing.
The transcoder's tests used to judge each slot by the moves at the story's end, which hid this. They now go by those that a store knew once it could decide the slot.
