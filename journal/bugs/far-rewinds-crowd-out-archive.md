# Rewinds that only another region could serve made those of the region's own archive answer 503

**Found by** a model-run test of [the fix for live reads](live-reads-crowd-out-archive.md). In a cut-off region with a shorter retention, 60 viewers asked for what only another still had, and 44 of 76 rewinds of its own archive were refused. `57fe28e` does the same.

**Cause.** That fix guessed that a slot which the stores have forgotten is in the region's archive. If it was not, the read kept its turn while it waited for other regions.

**Fix.** The archive now says so: such a read ends when its own region lacks the slot, and starts again among the reads that leave the region. On real processes none of 393 rewinds was refused, with silent links or with 400 ms each way.

**Cost.** A segment that comes from another region is looked for twice in the region's own archive.

**Tests.** `TestANearbyReadWaitsForNoOtherRegionIfItsOwnLacksTheSlot`, and the last case of `TestReadsThatLeaveACutOffRegionTakeNoTurnOfItsOwnArchive`.
