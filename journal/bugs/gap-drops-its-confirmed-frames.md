# Frames that had got 200 were deleted when their slot became a gap, so no backlog could fill it

**Found by** two model testers, with outside encoders whose requests do not end where slots do.

**How it showed.** After an outage, every gap was filled in clips but the one in which the outage began. All 492 requests had got 200.

**Cause.** A request that ends within a slot leaves its frames in a file. That was deleted as soon as the slot was decided, also as a gap, and at once for a channel that was archived.

**Fix.** The file stays while the store lacks the gap's late copy, until the recording has expired. Such files take at most 256 MiB, and the oldest go first. Those of a channel that has left the store stay for `retention`.

**What stays.** A store does not know the gaps of an archived channel. So a backlog that comes more than `retention` after the archiving still lacks that one slot, unless its encoder sends the slot from its start.

**Tests.** `TestTheNewestPartialUploadsOfGapsWaitForTheirBacklogs`, and the end of `TestPartialUploadsStayForAsLongAsTheyMayBeNeeded`
