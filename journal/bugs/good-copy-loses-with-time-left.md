# A black copy aired though a good one came in time to be listed

**Found by** a model's second reading of [a limit's argument](what-sites-cannot-judge.md), and shown in a test of three stores.

**How it shows.** Segments last 2 s, and two sites are black. The third site's good copy comes 3.8 s after the slot's end, and a black one is published. Promise 5 allows 6 s.

**Causes.**

1. The wait for a better copy ended at 1.5 segments, though a gap [can wait until 4.75 s](restarting-site-given-up.md).
2. It also ended when the third site said "no copy", as one does whose input is only held up.
3. A site that was steadily over two segments late was not expected at all.

**Fix.** A better copy has the same last deadline as an only copy. A "no copy" does not end the wait if both other sites have the slot, so that no gap can come of it, and the third states that its encoder keeps up. A site is expected for three segments.

**What failed.** In seed 1250042000008 the better of two sites waited for the third, while the worse knew that its copy was short, and aired its own. The better one now offers while it waits.

**Not changed.** Overloaded stores [then waited](overload-cuts-the-check-short.md) only `repair_after` to check a copy that shows no fault. They have other sites' encoders hold their copies back, so the evidence would not come. That is [a bug of its own](overloaded-stores-air-damage.md).

**Cost.** While the best copy in hand is suspect and the third site is late, live trails by up to 4.75 s and not 3 s.

**Tests.** `TestAGoodCopyThatCouldBeListedInTimeBeatsTwoBlackOnes` and `TestTwoBlackSitesWaitForASteadilyLateOneOnlyWhileLiveStaysOnTime`.
