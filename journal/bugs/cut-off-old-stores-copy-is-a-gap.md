# A slot behind live is a gap if its only copy is at a cut-off store that missed its move (open)

**Found by** a model, in reading what [an earlier fix](old-store-drops-confirmed-slot.md) left, and shown in a test. It was not run on real processes.

**How it shows.** A store misses its move, and confirms an outside encoder's slot while it can reach no other store. The others decide that slot only when it is minutes old, as after an outage, and make it a gap.
With no move they wait for that site, and the slot has its media. The copy is kept as a late one, so clips have it.

**Cause.** The new store speaks for the site, and says that it has no copy.

**Not tried.** Having the new store say nothing of old slots until it has heard from the old one. A store is often moved because it is dead, so recordings would then wait the whole `wait_for_site` after such a mend.

**Test.** `TestASlotBehindLiveWaitsForAnOldStoreThatIsCutOffWithItsOnlyCopy` is marked. It is strict with no move, and fails unless the late copy is chosen.
