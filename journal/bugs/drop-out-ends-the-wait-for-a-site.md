# An old slot waits only 10 s for the only site that has it, if another site's input dropped out (open)

**Found by** a model that compared the promises with the timeouts. In the simulator, one site is down and a second is cut off, while the third's input drops out for a second.
The first returns after 40 s, and the second 30 s later with every frame. Both slots are gaps by then, though live did not need them and `wait_for_site` is 5 minutes. If the third site restarts instead, there is no gap.

**Cause.** The [gap rule](../one-gap-rule.md) takes a drop-out of up to five slots that one site saw for the source's own, which the absent site would lack too. It may have been on that site's path alone.

**Why it is open.** The exception is deliberate. Without it, each drop-out of the source in such an outage holds up archives and `start=` playlists for `wait_for_site`.
But a gap is final, and lateness is not. Taking it out has not been tried, and several tests demand the 10 s.

**Test.** `TestAnOldSlotWaitsForTheOnlySiteThatHasIt` is marked. It fails all the same if a slot is lost that is over two segments from the drop-out.
