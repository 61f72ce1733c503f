# While a site is away, a store that is suddenly starved makes its channels late until they leave (open)

**Found by** a model tester, in a drill with 300 channels. A store got under a third of the processor time that it needed, beside one with room. Its channels were up to 13 s late, and on time again after 22 to 24 s.

**Cause.** Finding a store slow takes at least 7 s, and the move's notice 5 to 7 s more. The backlog does not move, and with a site away each of its slots needs that store's vote.
[Shedding by the lock's busy time](../overworked-stores.md) came later, and helps only before the collapse. With it, the simulator still commits the move after 8 to 9 s. The drill was not run again.

**Not tried.** Moving at once, as off a dead store, and letting the new store decide the backlog.

**Test.** `TestLiveStaysOnTimeAsAStoreIsStarvedWhileASiteIsAway` is marked.
