# Live was late if a slot's only copy was at a slow site that was cut off from one other

**Found by** the simulator, in seed 2000007002080. It was not shown on real processes.

**How it showed.** Segments last 1 s, and two sites lack the input. The third has the only copy and a slow disk, and its link to one of the two is cut just after the slot ends.
The slot was undecided when live passed three segments.

**Cause.** Twice, the two healthy sites waited for each other, because they saw the third differently.

- The site that heard the offer left the fetch to the route's receiver, which could not hear the sender and had already said that it had given up.
- Of the slot's subtitles both gave up. Each ranked the sites by its own routes, and so expected the other to lead the ballot for the gap.

**Fix.** A live slot does not follow a route whose receiver has given up. And when two sites do without the third, the one with the lower number leads the gap.

**Wrong guess.** That the offer had been heard 1.3 s before the fetch began. The store that sent it was out of touch then, and it was first taken in 0.2 s before.

**Cost.** Two sites may now fetch the same late slot, if the one that gave up hears the sender again. Not measured; 12,000 fresh seeds had no failure that the code before lacks.

**Tests.** `TestARouteDoesNotWaitForAReceiverThatHasGivenTheSlotUp`, `TestTwoSitesThatHaveGivenUpAgreeWhoLeadsTheGap` and `TestAnOnlyCopyAtASlowAndHalfCutOffSiteKeepsLiveOnTime`. Each fails without the fix.
