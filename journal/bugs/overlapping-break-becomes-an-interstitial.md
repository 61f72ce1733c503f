# A break that outlasts the one it starts in becomes an interstitial afterwards

**Found by** a model tester, who fired a second break to prolong the first. Its end had an interstitial with no asset list, and the list later appeared on a segment that had been listed without it.

**Cause.** A playlist looked for the outer break only among the cues of the slot in hand.

**Fix.** From version 6, stores state in a break whether it began inside another, and each of its slots repeats that.

**Cost.** Two bytes for each break in a slot. The part that outlasts the first break is not sold.

**Test.** `TestABreakThatBeganInsideAnotherIsNeverAnInterstitial`.
