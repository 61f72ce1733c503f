# After a store's mend, Lockstep's encoder sent its backlog only to the dead store

**Found by** a model-run test of the spool, on real processes. A feed reached one site, whose store died for good. The gaps before the mend got no late copies, and a clip had 50 of 175 pictures.

**Cause.** An encoder sent each slot to its voter, or else to its planned store. Before the mend's slot both were the dead one. The new store [would have taken them](mended-store-refuses-a-backlog.md).

**Fix.** While a slot's store does not answer, the encoder offers the segment to a later store that does. It goes as a late copy goes, and stays pending until a store has taken it.

**Not chosen.** Routing those slots to the new store. It refuses the [undecided ones](successor-cannot-offer-an-undecided-slot.md), and that would hold up the track's other retries.

**Cost.** One refused upload a segment for each track, while the oldest such slot is undecided.

**Test.** `TestTheBacklogOfADeadStoreGoesToItsSuccessor`.
