# The operator's tools did not count the stores that had taken over an ended match

**Found by** a model-run test on real processes.

**How it showed.** With the archives down, an ended match's store died, and [another took its place](ended-channel-never-mended.md) and copied its segments.
`--can-stop` still refused the other two sites, `status` counted two sites, and `where` named the dead store. With all three replaced, `status --channel` said that no site answered.

**Cause.** Those tools went by who votes, and such an heir votes on nothing.

**Fix.** `status` and `--can-stop` count a site's last heir once its holdings show every outcome and segment that the other stores keep for the archives. `where` names it, and `status --channel` asks it.
An heir describes the slots whose outcomes it has learnt. It cannot know what its site's encoder delivered, and says so.

**Not chosen.** To count an heir as soon as the plan names it. It may have copied nothing yet.

**Tests.** `TestAnHeirCountsForItsSiteOnceItHasCaughtUp` and `TestAnHeirTellsOperatorsOfTheSlotsThatItKeeps`.
