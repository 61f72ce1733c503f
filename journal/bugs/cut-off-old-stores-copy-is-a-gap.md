# A slot behind live is a gap if its only copy is at a cut-off store that missed its move

**Found by** a model, in reading what [an earlier fix](old-store-drops-confirmed-slot.md) left, and shown in a test. It was not run on real processes.

**How it shows.** A store misses its move, and confirms an outside encoder's slot while it can reach no other store. The others decide that slot only when it is minutes old, as after an outage, and make it a gap.
With no move they wait for that site, and the slot has its media. The copy is kept as a late one, so clips have it.

**Cause.** The new store speaks for the site, and says that it has no copy.

**Fix.** By [the record of former holders](../former-holders.md), the new store says nothing of an old slot until the old store is released, or for `wait_for_site`. It does not wait if Lockstep's encoder says that it sent the slot nowhere else.

**Cost.** If the old store is dead and the encoder is an outside one, old slots that no site has wait that long after each outage, until an operator releases the store.

**Tests.** `TestASlotBehindLiveWaitsForAnOldStoreThatIsCutOffWithItsOnlyCopy` and `TestADeadFormerStoreIsWaitedForUntilItIsReleasedOrAsLongAsASite`.
