# While a site is away, a store that is suddenly starved makes its channels late until they leave (open)

**Found by** a model tester, in a drill with 300 channels. A store got under a third of the processor time that it needed, beside one with room. Its channels were up to 13 s late, and on time again after 22 to 24 s.

**Cause.** Finding a store slow took at least 7 s, and the move's notice 5 to 7 s more. Both are [now cut](../moving-off-lagging-stores.md), to 2.7 s in all. But the backlog does not move, and with a site away each of its slots needs that store's vote.
In the same drill, channels were still 11.6 s late, and on time again after 13 s.

**Not tried.** Letting the new store decide the backlog, which needs a new rule for voter sets.

**Test.** `TestLiveStaysOnTimeAsAStoreIsStarvedWhileASiteIsAway` is marked.
