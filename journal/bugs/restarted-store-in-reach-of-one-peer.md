# A store that restarts in reach of only one peer can be too late with its only copy

**Found by** the scenario `overlapping`, with seed 3071451366, twice. A shorter form of it failed on `1de96a6f` too.

**How it shows.** Two sites lose frames of a slot while the third's store is down. That store starts 2.3 s after the slot's end, with 2 s segments, and is cut off from one peer. It has the copy at once, and the slot becomes a gap. That breaks promise 4.

**Cause.** A store that cannot hear every witness waits 2 s before it acts on its disk. On real processes the slot was listed 2.05 s after each start, so a start later than about 2.1 s misses the last deadline.

**Traced.** The store would lend the copy, but ingest had not handed it over. An upload with no init segment is read under the one on the disk, which may be from before a rollback, so it is held for those 2 s.
The encoder sent its init segment again only on the one track with which it probed the store. In the drill that track was saved, and the other 23 were gaps.

**Fix.** After a store's absence, Lockstep's encoder sends every track's init segment again, beside its segments. The store is then sure of them, and lends at once.

**Not chosen.** Trusting the disk on one peer's word. The witness that knows of a rollback may answer a moment later, and segments would have aired under the wrong init segment.

**What stays.** An outside encoder that does not send its init segment again after a broken connection still waits. The store cannot tell a sound disk from one that was rolled back past a change of init segment, which only the absent witness saw.

**Tests.** `TestAStoreThatRestartsInReachOfOnePeerSavesItsOnlyCopy` and `TestEveryTrackSendsItsInitSegmentAgainToAStoreThatIsBack`. `TestARememberedInitSegmentIsGivenAtOnceAndIsSureLater` has the wait that stays.
