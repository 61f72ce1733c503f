# After an outage of all stores, a slot just behind the window can be given up while its only site restarts

**Found by** the simulator, in 1 of 100,000 fresh seeds. `57fe28e` fails at the same moment. It was not tried on real processes.

**How it shows.** In seed 2005100003209 all stores are down for 25 s, and two sites have no input for much of it. The third comes back in a crash loop while its encoder is resending, newest first.
1.4 s after the return, the other two vote for a gap in a slot that is eleven segments old, with a window of six. The third site's encoder still keeps it.

**Cause.** The seed's trace shows that the channel had ended during the outage. The slot was the first of its last window, which stays live for good, since the last playlist needs it. So the pair was right to count it as live, and the first reading of the margin was wrong.
But the pair had 5 s from its return, and used 1.4 s. The longer wait after a pause was only for a site that was in reach and had asked about that very slot, and this one was between two starts.

**Fix.** In [the one gap rule](../one-gap-rule.md), any site that has been heard since the pair met has that wait of 3.5 s, whether it is slow, starting or away again.
With the rule alone put on the code that failed, the seed takes the same course up to that moment, and the slot is decided as media.

**What stays.** If that site stays away, the slot is still a gap, or the channel's last playlist would break promise 5. The simulator's check of gaps counts a slot's age from the clock and its check of lag from the channel's end,
so such a seed would fail one of them whatever the stores did. Neither check was changed.

**Cost.** After a pause, a true gap can be listed up to 2.5 s later, and still within 5 s.

**Test.** `TestASlotAtTheFarEndOfTheWindowWaitsForTheOnlySiteThatHasIt`. New messages change every seed's course, so the case is also a row of `TestTheCasesOfOldBugs`.
