# A replacement encoder's whole slot was confirmed and not used, if the one before died just before its last request

**Found by** a model-run test of [the fix for a dead encoder's late chunk](dead-encoders-chunk-joined.md), which caused it. With one site fed, 13 of 13 such slots were gaps, and none before that fix.

**How it showed.** The encoders use a connection for each request, and several requests for a slot. The replacement sent all of the slot in order, and got 200 for each. The slot was a gap unless another site had it.

**Cause.** Its last request starts just where the dead encoder's would have, and the store saw no sign of whose it was. It waited for a proof that never came.
The same lack lost the slot if the replacement swapped two chunks, and let two late chunks of the dead encoder finish the replacement's copy.

**Fix.** The store uses two more facts. An encoder that counts its fragments starts again when it restarts, so a request is one encoder's if its sequence number fits that one's count and not the other's (`ingest/rivals.go`).
Where the numbers show nothing, every request that the dead encoder could still have sent is parked. They are taken once the replacement has gone on to a later slot, if half a segment has brought no second version (`ingest/unopposed.go`).
A store that restarts meanwhile looks for such slots among its remnants, since no request for them need come again.

**Not chosen.** Taking them as soon as the next slot begins. That mixes frames if the replacement's last chunk is overtaken by its next, or if the dead encoder's late chunks run into the next slot.
Taking them after the wait alone mixes frames if the replacement dies too.

**What stays.** With like numbers, [some orders of requests fit either encoder](chunks-of-either-encoder.md). One of them gave a gap before this fix, and now mixes frames.

**Cost.** With like numbers, such a slot is finished half a segment late, and is lost at that site if a late chunk comes within that time.
Remnants have the version 3. Versions 1 and 2 are still read; a store that is rolled back ignores version 3, and loses its unfinished slots.

**Tests.** `TestAReplacementWithAConnectionForEachRequestCompletesItsSlot`, `TestADeadEncodersLateChunksAreNotTakenForItsReplacements` and `TestTheNumbersOfFragmentsTellAReplacementFromADeadEncoder` fail without the fix.
On real processes with one site fed, each case ran in two slots:

| Requests | Before | Numbers alike | Numbers differ |
|---|---|---|---|
| No late chunk | Gap | Whole | Whole |
| The replacement swaps two | Gap | Whole | Whole |
| One late chunk | Gap | Gap | Whole |
| Two late chunks | Mixed | Gap | Whole |
