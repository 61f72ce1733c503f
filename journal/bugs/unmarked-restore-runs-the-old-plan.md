# Stores that are restored without `--restored` can run the old plan (open)

**Found by** a model-run test of restores and rebuilds.

**How it shows.** The stores are restored from snapshots and started without the flag, and no node in reach remembers a later revision. The members elect a leader, and confirmed bookings and changes since the snapshots are gone.

**Cause.** Such a disk looks like that of a cluster which was only stopped. The archives have a newer image, but members do not read those.
Once a packager has, [its holds, takedowns and revocations are kept](restored-stores-take-the-log-back.md), the alarm is raised and deleting stops. The rest of the plan stays old.

**Meanwhile.** Start restored stores with `--restored`.

**A fix** needs members to wait at each start for the archives' word, so that an unreachable archive would keep the log down. It has not been tried.

**Test.** `TestMembersThatAreRestoredUnmarkedServeNoOldState`
