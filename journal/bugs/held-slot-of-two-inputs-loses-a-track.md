# After `recover` with a site down, a slot that two sites made from different inputs can lose a track (open)

**Found by** a model's sweep of the simulator. 18 of 4,000 seeds with evidence fail so, and one was traced. It was not run on real processes.

**How it shows.** A store is recovered while another site is down, and abstains from slots until that one returns. In one of those, its site has the primary input and the third site the backup.
When the absent site returns, the lead track is decided from the primary and another track from the backup. That track is withheld, though both sites had every track.

**Cause.** The third site offered its own copy of one track, and the recovered store's copy of the lead. With the returning site it then voted for its first offer, before the lead was decided. Why it did not wait was not traced.

Those seeds pass on `a8bbffe0`, where a hold was narrower and so covered far fewer slots.

**Not tried.** No fix has been tried.

**Test.** `TestASlotThatARecoveredStoreAbstainsFromKeepsEveryTrack` is marked, for two seeds.
