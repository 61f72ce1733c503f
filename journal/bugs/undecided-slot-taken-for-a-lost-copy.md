# A test of full disks took an undecided slot for a lost copy

**Seen.** On saturated processors, `TestStoresFillWhileNoRegionArchives` once found a slot at one site, two slots before the last store said that it was full.
Had that slot been decided, promise 2 would have been broken. The test did not record whether it was, and that run cannot be read again.

**Cause.** The test's check was wrong. It took every slot up to two before the *last* store's refusal for saved, but saving takes room at *two* stores.
A store that still has room goes on taking its encoder's copies, which then wait undecided at one site. Starved stores trail the test's clock, so their last decided slot is earlier still.

**How we knew.** The old check was run six times with each store's word on each slot printed, before the crash and after it.

| Run | The old check | Those slots at all three stores, before and after |
|---|---|---|
| Four runs at once on one core, with equal disks | One failed: three slots were at one site or none, from four before the last refusal. | Open |
| Disks of 64, 64 and 96 MiB | Passed. The two full stores still fetched into their last room. | |
| Disks of 64, 64 and 160 MiB | Failed: the slots three and two before the last refusal were at the third site only. | Open |

In all six runs, every slot that a store called decided was served by two sites or more after the crash.

**Fix.** The stores were not changed. The test now demands two copies of every decided slot, and that the undecided ones are served once there is room.
`TestASlotAtOnlyTheLastDiskWithRoomIsUndecidedThroughACrash` plays the case in the core: the slot stays open and unlisted through a crash, and is then decided with its media.
