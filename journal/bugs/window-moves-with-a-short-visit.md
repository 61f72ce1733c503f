# A third site that was lost again just after an outage made the first edge late

**Found by** the simulator, in seed 516000007845. All stores returned with a window of 3, and the third was paused 2.8 s later, before it had said what it had.

**Cause.** Time wins for the window as it was when a pair was left to itself. That counted from the loss of the third site, so the oldest slot of the pair's first window waited for that site.
The first edge then needed a newer gap, whose deadline came after the 5 s.

**Fix.** A site that is lost within 3.5 s of the meeting counts as never having been there.

**Cost.** Up to 3.5 s of slots that only that site has become gaps, as they would have if it had stayed away.

**Test.** That seed, in `TestASiteThatLooksInPutsTheFirstEdgeOffNoLonger`.
