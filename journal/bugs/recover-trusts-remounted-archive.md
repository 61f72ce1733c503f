# `recover` trusted a region that had gone back to its older archive

**Found by** a model-run test of [the fix for an empty mount point](recover-trusts-empty-archive.md), which left this case. It broke promises 2 and 3, and took several faults.

**How it showed.** A region records on its bare mount point for a while, which makes a second archive. The other region goes down, and then every store's disk is lost.
The first region comes back with its real archive mounted, which hides the second. `recover --yes` says that every region has said how far it holds.
The 16 listed slots that only the second archive had became gaps. They answered 410 in both regions even once it was put back, and `archive verify` reported two outcomes.
With the second archive in place during the recovery, all were served.

**Cause.** `FindReplaced` took every other archive of a region to be older than the one that answers, and knew of others only from other regions' notes.
A restored backup has the same id, and if every archive is unmounted there are no notes. No archive can show that it has had more.

**Fix.** Three pieces of evidence, any of which makes the region count as silent:

- Each packager keeps in its data folder the furthest that it has seen each channel archived, and `recover` asks for that.
- Regions note which archive each other region had last, and since when. One that comes back is doubted up to the time at which it was seen again,
  unless all the region's packagers remember far enough back, and [the archive is as old](recover-trusts-stale-reach.md).
- No archive has anything of a channel, and the region's was claimed after the channel's first span.

**Wrong guesses.** To go by the other regions' notes always. On real processes a region then stayed in doubt with the right archive mounted, since no recording passes a held slot.
To doubt every archive that is younger than the end of the recordings. `archive confirm --owner` makes such a claim on a whole archive.

**What has no fix.** If the region's packagers have lost their folders too, a backup, or a second archive that no other region saw, leaves no trace. `recover` names such regions before it acts.
A packager that crashes may not have noted the span of its last second, nor one whose folder is restored what came after the backup. That misleads only if an older archive answers too.

**Cost.** A packager rewrites one small file, at most once a second. One more note in an archive for each other region.
A region that is back on an earlier archive, and has a packager that is down or has a new folder, must be named in `--without`.

**Test.** `TestARecoveryDoubtsARegionThatIsBackOnItsOlderArchive`, `TestARecoveryDoubtsAnArchiveThatHasLessThanItsPackagerSaw`, `TestARecoveryDoubtsArchivesThatAreAllEmptyAndYoungerThanTheChannel`,
`TestARecoveryTrustsARemountedArchiveThatHasAllThatItsPackagersSaw`
