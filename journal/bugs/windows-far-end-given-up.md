# After an outage of all stores, a slot just behind the window can be given up while its only site restarts (open)

**Found by** the simulator, in 1 of 100,000 fresh seeds. `57fe28e` fails at the same moment. It was not tried on real processes.

**How it shows.** In seed 2005100003209 all stores are down for 25 s, and two sites have no input for much of it. The third comes back in a crash loop while its encoder is resending, newest first.
1.4 s after the return, the other two vote for a gap in a slot that is eleven segments old, with a window of six. The third site's encoder still keeps it.

**Cause.** By reading, and not confirmed: time may win over media from the window as it was when the pair met, and for three slots before it, which the first DASH Period may need. The simulator counts a slot's age from the vote,
and with segments of 1 s that put this one a slot past its margin. So either the pair gives up a slot too far back, or the margin is too narrow.

**Not fixed.** No fix has been tried, and the margin is unchanged.

**Test.** `TestASlotAtTheFarEndOfTheWindowWaitsForTheOnlySiteThatHasIt` is marked.
