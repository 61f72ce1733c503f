# A group that had a channel before its stores first started needed `recover`

**Found by** the model that wrote `store --format-if-new`, and confirmed by a second. It concerned only stores that format themselves, as on Kubernetes.

**Cause.** An empty store counted as new only if the plan gave it no channel. Three that had never started therefore looked like three lost volumes, and their channels stayed off air. Nothing was lost.

**Fix.** The change that adds a store lists it as unstarted, and a member strikes it off when it first asks for its share. The store obeys no plan that lists it, so a listed store has never voted, even if it was formatted by hand.
Its empty folder is formatted with a memory that begins at its adding, since an earlier store may have had its name.

An entry from before a recovery of the log counts for nothing, since the start may be among what was lost. Nor are a first plan's stores listed: whoever formats a member cannot show that they have not run under an earlier log.
Under `--format-if-new` the members wait for those anyway.

**Cost.** An added store cannot start for the first time while the log has no quorum. Each batch of starts is one more change of the nodes.

**Tests.** `TestAStoreThatHasNeverStartedIsNewThoughItHasAChannel`, which now adds the group with `apply` where it had it in the first plan, `TestAnAddedStoreObeysNoPlanUntilItsStartIsRecorded` and `TestARecoveredLogVouchesForNoEarlierStore`.
