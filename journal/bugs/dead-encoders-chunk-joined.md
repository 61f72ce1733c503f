# A dead encoder's late chunk could end its replacement's copy of a slot

**Found by** a model-run test of [the fix for swapped chunks](restart-then-reorder-loses-slot.md). An encoder's last chunk came after its replacement had started the slot again.
The published segment had 40 frames of one and 10 of the other.

**Cause.** Nothing in a chunk says whose it is, and the copy was complete before the replacement's own could contradict it. The chunk was trusted in three ways: parked from any
connection of the same program; from a remnant, which said neither who sent it nor that the copy had replaced another; and on a new connection, if it came just in its turn.

**Fix.** A copy that has replaced another trusts a parked run only from the connection that opened it. A request on another connection that goes on just where the earlier encoder
stopped may not finish it. A remnant names its sender, and a store that has restarted takes a slot's remnants again in their order, by the code that took their requests.

That also mends two losses, which a model found by reading. An opening chunk that was sent again after a restart discarded the confirmed chunks behind it. And a run that the earlier encoder's
connection had left parked counted against the new copy.

**Not chosen.** Trusting only the opening connection for all of the copy. A replacement with a connection for each request would then always lose the slot.

**What stays.** A late request of the dead encoder [can still be joined](chunks-of-either-encoder.md) if it does not finish the copy, is not that encoder's next, or comes on the replacement's own connection, behind a proxy.

**Cost.** A replacement that has a connection for each request [loses that slot at its site](replacements-last-chunk-distrusted.md) if it swaps two chunks, or if the earlier encoder died just before its last request.
Remnants have the version 2. Version 1 is still read; a store that is rolled back ignores version 2, and loses its unfinished slots.

**Tests.** `TestAChunkThatMayBeEitherEncodersIsToldApartOrRefused`, `TestAnOpeningChunkThatIsSentAgainLosesNoConfirmedOne`, `TestPartialUploadsOfEarlierVersionsAreStillRead`.
