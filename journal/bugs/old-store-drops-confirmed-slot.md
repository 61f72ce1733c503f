# An old store that missed its move confirms a slot and then drops it

**Found by** a model-run test of moves with outside encoders, in which one store at a time was killed around each move.

**How it showed.** The old store was down when the other two sites gave its seat to the new one, and was back before the move's first slot.
The encoder still sent to it, and got 200 for that slot. No other site had the slot whole, and it became a gap in every region.

**Cause.** A store hears of a move only when it speaks of a slot of the new bench, which was when it offered that very copy. From then on it followed only slots that
a bench or the cluster file gave it, so it neither lent the copy nor passed it on. If it heard during the upload, `Complete` dropped the copy and still succeeded.
A new store did the same to its copies when a later file put its move off.

An old store that stayed cut off from the other sites never heard at all. It confirmed every slot as a stand-in, while the new store told the voters that the site had no copy.

**Fix.** It has two parts.

- In any seat, a store keeps a copy that it completes, and lends it until it knows the outcome. That follows from the copies on its disk, so it holds across a restart, and needs no new record or message.
- A store that keeps an outside encoder's slot which the cluster file gives to another store also passes it on. It does so only after the copy is accepted, so never with an init segment that is in doubt. The answer to the encoder does not wait for it.

**Considered and not built.** Refusing the upload once the seat is lost: not every encoder sends a segment again, and it does nothing for a copy that is already confirmed.
Telling a returning store the chain at once: that only narrows the race. Passing on in place of keeping: a late move's new store may be down, which is why the old one stands in.

**Built and dropped.** Stepping every channel, and not only those with a seat, when a peer comes within reach. A loan is repeated anyway, and the change shifted the timing of a simulator's seed that is kept for another bug.

**On real processes.** With the old store down as the move was decided, the move's first slot was a gap on `57fe28e` and whole with the fix. A cut-off old store was tried only as two real stores in one test process.

**What stays.** The second part tries for one slot's length. A copy whose store can reach neither the other sites nor the new store is out of reach. The new store then speaks for the site, and the slot may become a gap before the copy is lent.
For a live slot that cannot be avoided. To the three voters, a run in which the old store is cut off with the copy is the same as one in which it is dead without one. Promise 5 needs the gap in the second, and a gap is final. A slot behind live is [a bug of its own](cut-off-old-stores-copy-is-a-gap.md).

**Cost.** While a move is late, each slot from an outside encoder is sent to the new store too, and is on both disks if that store is up.

**A second reading,** by a model that did not write the argument, found that it holds for live slots.

**Tests.** `TestACopyConfirmedInAMembershipThatWasLostIsPublished`, `TestACopyConfirmedForAMoveThatIsThenPutOffIsPublished`, `TestAStandInThatIsOutOfTouchGivesTheNewStoreItsCopy`
and `TestSlotsThatHaveMovedArePassedOnUnchanged`.
