# Stores whose disks were all too slow gave up a slot that the third site had

**Found by** a model-run stress test. With a disk too slow for the load, 5 of 5,125 bad slots were avoidable gaps, in one run of four. So was one under overload.

**How it shows.** In the simulator every media sync takes up to 20 s, and two sites lose the same frames in every other slot. All 20 runs had a gap that the third site's encoder kept, while live was far behind.

**Cause.** Time wins only for a healthy pair. A pair counted as healthy unless its processors were behind or its disks were full. A slow disk is neither.

**Fix.** The rule now has the result, whatever its cause: whether another live slot, which this site has on disk or at its encoder, is three segments late already. A gap then gains no time, and the third site is waited for.
That does not hold while a disk is short of room, since the other slots may then be [waiting for this one](wait-for-room-stalls-live.md).

**What failed.** Counting only earlier slots. The gap then came a few seconds later, in all 20 runs, with live as late on the slots after it.

**What stays.** Whenever such a pair is within three segments on every other slot, time wins, as promise 5 says. That gave a gap in 8 of the 20 runs, and in most runs with syncs of up to 5 or 10 s. The copy is then kept for clips.
An outside encoder's slots count only once they are on disk. The real runs were not repeated, so it is not shown that this was their cause.

**Cost.** Such a gap is listed one ballot after the pair has caught up.

**A second reading,** by a model that did not write the argument, found that it holds once the pair keeps up: it sees the same whether the third site delivers later or never.
It does not hold while two disks are slow, and the stores [now wait then](slow-syncs-at-the-only-fed-site.md). The 20 runs were not repeated.

**Test.** `TestAPairThatIsLateItselfGivesUpNoSiteUntilItHasCaughtUp` fails without the fix.
