# Two sites on trial waited 10 to 16 s for a site whose feed had ended

**Found by** a model-run test of [the fix that keeps such a site from setting the time](site-on-trial-sets-the-time.md). Each site had its own encoding of a still slide, 1.6 to 1.8 s apart, and the feed that was on air ended. Viewers got 5 to 8 gaps.
Before that fix, such feeds [replaced each other's anchors](own-encodings-duel-over-anchors.md), with 4 to 9 gaps.

**Cause.** A still picture ends no trial. The dead feed's site tells the time for 11 s more, and the other two leave that to it.

**Fix.** There are no trials. [A site whose own encoding is over a second from the others gets no anchor](../one-input-at-a-time.md#own-encodings), unless the plan declares its delay. Sites that were refused get a new anchor as soon as no other is placed.

**Test.** `TestASiteWithItsOwnEncodingAirsOnceTheFeedOnAirHasEnded` allows two segments.
