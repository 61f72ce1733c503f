# A store that was added after a channel had ended failed `/healthz` for ever

A model-run fault test of the first release found it.

**Cause.** It took a channel of which it had no slot for one that had stalled.

**Fix.** An ended channel stays with the stores of its last slot, and others do not report it.

**Cost.** None.

**Test.** `TestAStoreThatIsAddedAfterAChannelsEndOwesItNothing`
