# A match is archived a day late if its drained store has been stopped

**Found by** a model-run test on real processes.

**How it shows.** A store is drained just after its matches end, and is stopped once `load` shows no channels on it. Those matches stay active for 24 hours more, and `status` gives no reason. They play, and an admin can delete them.

**Cause.** The log's leader waits that long for any silent store of a match, since it may have the only late copy of a gap. Nothing records that this one had none when it was stopped.

**Not chosen,** and none was built:

- To wait for no drained store. One that has only crashed may have such a copy.
- To go by its last answer. It takes late copies until it stops.
- To wait only if the match has a gap. Stores remember no gaps from before the version gate opened.
- To have `load` show the match until it is archived. No store could then be drained while the archives are down.

A sound fix has the store record that it takes no more late copies, and the plan that it has said so. Both are new stored formats.

**Closed** since [late copies need no vote](../late-copies-without-a-vote.md). Packagers collect those of archived channels too, so archiving waits for none.

**Tests.** `TestAMatchIsArchivedSoonThoughItsDrainedStoreHasBeenStoppedOrHasLateCopies` and `TestASiteThatIsAwayUntilTheChannelIsArchivedOffersWhatItNeverSawDecided`.
