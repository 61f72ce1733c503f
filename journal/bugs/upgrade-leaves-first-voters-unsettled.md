# A channel whose first voters were still being settled at an upgrade needed `recover`

`01d3ce3` handed each site's first membership from an old store to its replacement. If two sites were still waiting at the upgrade, the channel had no pair of voters.
A booking would have shown that only at its start.

**Cause.** The handing on was deleted, and an imported channel gave nobody a membership.

**Fix.** Until the import, each store's status says whether it is on a channel's first voter set, has never been, may have forgotten, or knows a later set.
The import records each site's member. Where there is none, and no store of that site can have voted, it records the plan's. Stores correct their first voter set to that.

Creating every booking anew would have been simpler. It does nothing for a channel whose start has passed, and takes the membership from a store that was admitted after losing its disk.

Sites whose stores may have voted are [a limit](import-leaves-one-voter.md).

**Tests.** `TestAnImportSettlesTheFirstVotersWhereNobodyElseCanHaveVoted`, `TestAChannelWhoseFirstVotersWereUnsettledAtTwoSitesStartsAfterTheImport`
