# Cues that fell in an outage of all stores were lost, though every picture was filled in

**Found by** a model-run test of ad breaks. With the stores down for 20 s, one break was never listed, and another never ended.

**Cause.** An encoder kept a slot's media for `keep`, but stated its cue for only 10 s.

**Fix.** The 10 s now run from when the store has taken the backlog, and a cue is kept no longer than its slot's media would be. Stating every cue for all of `keep`
would have been simpler, but it gives restarted stores old cues with no need.

**Cost.** Longer statements while a store is behind.

**Test.** `TestACueIsStatedUntilAStoreHasTakenItsSlot`.
