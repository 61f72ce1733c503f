# `recover` trusts a region that has gone back to its older archive (open)

**Found by** a model-run test of [the fix for an empty mount point](recover-trusts-empty-archive.md), which leaves this case. It breaks promises 2 and 3, and takes several faults.

**How it shows.** A region records on its bare mount point for a while, which makes a second archive. The other region goes down, and then every store's disk is lost.
The first region comes back with its real archive mounted, which hides the second. `recover --yes` says that every region has said how far it holds.
The 16 listed slots that only the second archive had became gaps. They answered 410 in both regions even once it was put back, and `archive verify` reported two outcomes.
With the second archive in place during the recovery, all were served.

**Cause.** `FindReplaced` takes every other archive of a region to be older than the one that answers, and bounds it by the time when that one was claimed. It may be the later one.
The other region's note had both ids.

**Suggested fix, not tried.** Note when each id was claimed or last seen, and count the region as silent if another id is later than the one that answers.

**Test.** `TestARecoveryDoubtsARegionThatIsBackOnItsOlderArchive`
