# `archive salvage` said that nothing was lost, in a region with a short retention

**Found by** a model-run test of freeing and expiry, on real processes.

**How it showed.** It exited 0, and the stores went on waiting for the other region.

**Cause.** It looked only at what its own region owed.

**Fix.** It also looks at all that [the stores' statements](../holdings.md) say is still owed. If its region no longer keeps that time, it names one that does, since a filler would be deleted before it was copied.

**Cost.** None that we know of.

**Test.** `TestSalvageFindsALossThatItsRegionNoLongerKeepsAndNamesOneThatDoes`
