# After rebuilding the log, `recover` said that no store needed it, though all three did

A model recovered the log, on real processes, to before a channel was archived. The channel was then active again, and its stores had dropped it.
Its recording answered 503 until `recover` was run a second time.

**Cause.** The command waited for the nodes to run on the plan that it had just read. With two members still empty, that was the old plan, so it did not wait.

**Fix.** It waits for the generation that the rebuilding returned.

**Test.** `TestARecoveryWaitsForAStoreThatRunsOnAnOldPlan`
