# Tidying a move deleted segments that the only lasting archive lacked

**Found by** a model-run test of moves and disks, on real processes.

**How it showed.** One region kept recordings for ever and was down, and two kept 30 s. `apply` let a move be tidied away, and 16 listed segments were lost for good.

**Cause.** The guard counted any two regions, whatever their retention, and the old stores took the log's word over their own reports. A second mend of a channel also forgot its earlier stores, without asking them.

**Fix.** The guard calls the stores' own rule, and then goes by [the stores' statements](../holdings.md). Only the leader's tidying forgets an earlier store, and it asks in the same way.

**Cost.** A change that takes a begun channel from a store is refused while none of the channel's stores answers.

**Test.** `TestAMoveStaysUntilTheArchiveThatKeepsLongestHasItsSlots`, `TestNothingTakesAChannelFromAStoreThatMayNotFreeIt` and `TestNothingThatTheGuardsPermitLosesASegment`
