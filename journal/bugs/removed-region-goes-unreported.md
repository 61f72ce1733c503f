# Removing the only region that kept the past was reported nowhere

**Found by** a model that tested the catalog on real processes. Two regions kept 30 s and one an hour. The third was taken out of the plan.

**Seen.** Viewers got 503 for all but the last 30 s. `status` said OK and `archive verify` said that it had expired. `archive confirm --retention` refused the region's name.
So the day's notice, which is there for a mistake to be noticed, ran out unseen. Replacing a region in one change, before its successor had copied anything, had the same effect.

**Cause.** Each archive reports what its own region owes. A region that has left has no packager to do so.

**Fix.** `catalog.State.Departures` names each region that has left and owes what no other does. Every packager shows those, and raises `LockstepRetentionShortened`. `confirm --retention` takes such a region's name.
It goes by the rules, not by listings, so it also shows in a cluster too young to have such recordings. `verify` and `list` name such a region for each channel.

**Tests.** `TestARegionThatLeavesIsNamedWhileItAloneOwesSomething`, `TestRemovingTheRegionThatAloneKeptThePastShowsUntilItIsConfirmed` and `TestVerifyAndListNameARemovedRegionThatAloneKeptThePast`.
