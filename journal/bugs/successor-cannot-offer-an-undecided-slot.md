# An undecided slot that only a dead store's encoder has becomes a gap, though the store is replaced

**Found by** a model-run test of the spool, on real processes. A feed reached one site. All three stores were down for 25 s, and that site's never came back. It was mended, and its encoder had every segment. The outage's slots waited `wait_for_site`, and then became gaps.

**Cause.** Only a slot's voters offer copies of it. The site's new store votes from the mend on, and passes an earlier undecided slot on to the dead one.

**Tried.** The encoder now [offers its backlog to the new store](backlog-goes-only-to-the-dead-store.md). That store takes it only once the slots are gaps, so clips have the media and playlists do not.

**Fix.** The new store takes such a slot, and lends it to its voters as any store does with a copy that it cannot vote with. An outside encoder's upload is still passed on, unless the voter has been replaced for a failure.

**Test.** `TestASuccessorTakesAnUndecidedSlotOfTheDeadStore`.
