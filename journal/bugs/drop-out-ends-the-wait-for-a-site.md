# An old slot waited only 10 s for the only site that had it, if another site's input had dropped out

**Found by** a model that compared the promises with the timeouts. In the simulator, one site is down and a second is cut off, while the third's input drops out for a second.
The first returns after 40 s, and the second 30 s later with every frame. Both slots were gaps by then, though live did not need them and `wait_for_site` is 5 minutes.

**Cause.** The [gap rule](../one-gap-rule.md) took a drop-out of up to five slots that one site saw for the source's own, which the absent site would lack too. It may have been on that site's path alone.

**Fix.** The exception is gone. Tests that demanded the earlier gap now demand the whole wait.

**Not chosen.** Keeping it for a drop-out that both present sites saw. Their paths may share a fault that the third's does not.

**Cost.** A drop-out of the source while publishing is paused holds up archives and `start=` playlists until the absent site is back, or has been away for `wait_for_site`. Live does not wait.
A store of `1de96a6f` still gives such a slot up, and its partner follows.

**Tests.** `TestAnOldSlotWaitsForTheOnlySiteThatHasIt` and `TestTheBacklogWaitsForALateSiteWhateverTheOthersMissed`.
