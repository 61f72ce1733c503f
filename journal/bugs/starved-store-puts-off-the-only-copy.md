# A store that had been starved told its encoder to hold back a slot's only copy

**Found by** the simulator, in [a sweep of fresh seeds](../everything-run-again.md#the-simulator). In the scene "every store is slow, and the slowest has the only copies", 6 of 2,000 seeds had the gap, and none on `c35a30af`. It was not tried on real processes.

**Cause.** A store that gets its processors back reads an old progress report first, and for a moment takes the source to be 9 s behind. Its peers' "no copy" of a live slot was then too far ahead to take, so it dropped those records.
While any store has a backlog, a record is repeated only after 8 s. The store was overloaded, and knew of no reason why the usual sender would not bring the slot, so it had its encoder put the slot off.
The peers gave up 3 s later.

**Fix.** The store remembers the slots for which it has dropped a "no copy", and does not leave them to a peer. That narrows the rule that an overloaded store puts off every slot which it is not to send.

**Not chosen.**

- To put off no slot that nobody has offered. That cures the seeds too, but an overloaded store would then take in copies that its peers are about to send.
- To have the peer repeat its record as soon as it is asked. The two would echo each other for as long as their clocks differ.

**Cost.** An overloaded store may take in a copy that it does not need, where one peer lacked the slot.

**Test.** `TestAStoreThatWasStarvedDoesNotPutOffTheOnlyCopy` plays the six seeds, which all fail without the fix.

## A second reading

A model that wrote none of this found one more form, by reading. An overloaded store also puts off the slots that a short window leaves out, and it did so even where it had dropped a peer's "no copy". Such a slot is now put off for neither reason.
`TestASlotThatAPeerLackedAheadIsNotPutOffForAShortWindow` fails without that. It checks only the store's reply: no seed has shown a gap from this form.
