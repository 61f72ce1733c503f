# A dead encoder's late chunk can end its replacement's copy of a slot (open)

**Found by** a model-run test of [the fix for swapped chunks](restart-then-reorder-loses-slot.md). An encoder's last chunk came after its replacement had started the slot again.
The published segment had 40 frames of one and 10 of the other.

**Cause.** Nothing in a chunk says whose it is. That fix trusted a parked one from any other connection of the same program, and the copy was complete before the replacement's own could contradict it.

**Fixed in part.** A copy that has replaced another trusts a parked run only from the connection that opened it. A replacement that has a connection for each request, and swaps two chunks, loses that slot at its site again.

**Open.** If the store restarts within that slot, its remnants say neither who sent them nor that the copy replaced another. A second opening run with other bytes could show that; it has not been tried.
By reading, a late chunk on a new connection is also trusted if it comes just in its turn.

**Test.** `TestADeadEncodersLastChunkDoesNotEndItsReplacementsCopy`, whose case with a restart is marked.
