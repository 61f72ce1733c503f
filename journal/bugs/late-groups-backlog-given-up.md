# When every site's new store came late, a slot was given up just as its encoders sent it

**Found by** the simulator, in seed 1007100002664, and in 2 of 700 seeds with parts that all played that scene. It has not been shown on real processes.

**How it showed.** The new stores started 200 ms before the old ones, which stood in, voted for a gap. All three new ones had the slot by the time of that vote.

**Cause.** A stand-in [gives up a live slot once a later one has media](stand-in-holds-up-live.md), since another site's encoder is then at work. Here that media was the first of the late stores' own backlog, which comes in any order.

**Fix.** Media with the mark of a pause counts as such a sign only 1 s after it is decided. None of the 700 seeds fails now.

**Cost.** Just after a pause, a slot that only a late store could have is given up as much later, or waits for that store if it is three segments late by then.

**Test.** `TestMediaAfterAPauseShowsAnotherEncoderAtWorkOnlyAfterAWhile`. `TestALateGroupsBacklogIsNotTakenForAnotherSitesEncoder` plays the seed, which has since changed course.
