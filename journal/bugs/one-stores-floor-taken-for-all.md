# Copies that two stores kept could not be read, and were freed unarchived

**Found by** a model-run test of the fix of [lost-archive-still-counted](lost-archive-still-counted.md). One region's archive was lost while store a could not hear of it, through a silent link or on `57fe28e`.
Store a freed 40 slots, and b and c kept them. When the other archive was lost too, 60 to 116 of 130 listed segments answered 503. New archives then reported past the hole, and b and c freed the last copies of 20.

**Cause.** A packager took the highest floor of any store for that of all. Below its floor it asks no store, and a hole there does not hold its archive's report back.

**Fix.** It keeps each site's floor, and goes by the second highest. When one site is ahead and it has no word from the others, it asks them for the first row that it lacks, or for their floors.
After six asks in vain it takes the one site's floor. That floor serves as a waypoint at once, so live manifests do not wait. `archive salvage` starts at the second highest floor too,
or it could not give up a lost segment that holds a report back.

**Not chosen.** These were reasoned, and not built. With the lowest floor, one stale store would stop every report, since nobody has the rows between its newest and the others' floor.
Lowering a floor when a second store is heard comes too late: the archive may already have noted the hole as final.

**Cost.** After a start, one more round trip before a packager knows its floor, or 3 s if only one site answers. A store that alone has freed a slot is no longer a reason to pass over it,
so a report waits for a store that is down and has the only copy left. A viewer's request for such a segment can take over 6 s to fail, where it answered 503.

[What one store alone keeps](copies-below-two-floors-unread.md) was still not read, which is fixed too.

**Tests.** `TestALowWatermarkIsTheSecondHighestSites`, `TestALoneLowWatermarkOutlastsAPauseAndAShortSilenceOfTheOthers` and `TestSalvageLooksBelowALowWatermarkThatOneSiteAloneHas` fail without the fix.
On real processes 130 of 130 segments answered at every step, in one run each with the silent link, with a on `57fe28e`, and with b restarted meanwhile. Without the fix 116 answered 503, and 28 for good.
With b down as well, 72 to 82 answered in three runs, against 1 without the fix; with one archive kept, all did. 3,000 fresh seeds passed.
