# A store that restarts in reach of only one peer can be too late with its only copy (open)

**Found by** the scenario `overlapping`, with seed 3071451366, twice. A shorter form of it failed on `1de96a6f` too.

**How it shows.** Two sites lose frames of a slot while the third's store is down. That store starts 2.3 s after the slot's end, with 2 s segments, and is cut off from one peer. It has the copy at once, and the slot becomes a gap. That breaks promise 4.

**Cause.** A store that cannot hear every witness waits 2 s before it acts on its disk. On real processes the slot was listed 2.05 s after each start, so a start later than about 2.1 s misses the last deadline.

**Not traced.** In the store's own rig, such a store lends the copy before that wait is over, and the slot is saved. Why real processes do not is not known. No fix has been tried.

**Test.** `TestAStoreThatRestartsInReachOfOnePeerSavesItsOnlyCopy` is marked, for the gaps of that one slot.
