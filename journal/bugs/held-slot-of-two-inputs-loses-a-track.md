# After `recover` with a site down, a slot that two sites made from different inputs could lose a track

**Found by** a model's sweep of the simulator. 18 of 4,000 seeds with evidence fail so, and one was traced. It was not run on real processes.

**How it shows.** A store is recovered while another site is down, and abstains from slots until that one returns. In one of those, its site has the primary input and the third site the backup.
When the absent site returns, the lead track is decided from the primary and another track from the backup. That track is withheld, though both sites had every track.

**Cause.** The slot was older than `retention`, and stores forgot the evidence of such slots even if they were undecided. With no evidence a slot passed for one that cannot mix, so the returning site voted on another track before the lead was decided.

**Fix.** Evidence is kept for as long as its slot is undecided. A store that has none goes by the copy, whose provenance says that it is of a feed.

**Tests.** `TestASlotKeepsItsEvidenceForAsLongAsItIsUndecided`, `TestWithNoEvidenceAFeedsOtherTracksStillWaitForTheLead` and both seeds of `TestASlotThatARecoveredStoreAbstainsFromKeepsEveryTrack` fail without it.
