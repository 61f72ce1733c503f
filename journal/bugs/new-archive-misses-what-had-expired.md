# After a longer retention, a new archive reported as missing what every region had expired

**Found by** a model-run test of the archive. A match had expired everywhere, the retention was lengthened, and a region then got an empty disk. It stayed degraded,
`salvage` listed the match's last segments as lost, and the match could not leave the cluster file.

**Cause.** The [notes on lost archives](lost-long-archive-passes-as-expired.md) give each one's last retention. An empty place took all that this would keep for lost, though
a shorter one had deleted it before.

**Fix.** Each region also notes the others' marks of expiry, for each channel, when it starts to record and when their retention changes. What lies below, and [before the oldest media](regained-recordings-pass-as-expired.md), is not missing.

**Wrong guess.** Working it out from the retentions that were seen. A mistyped one that never took effect would then excuse the loss of a whole archive.

**Cost.** At each start, one listing for a channel and other region, and two reads and a small write if that has expired anything. An archive that is lost within a span of the change is
still reported so. While one of an ended channel's stores is down, a new archive goes on asking for its last windows, and is reported as refilling.

**Since then.** [The catalog](../archive-catalog.md) has replaced the notes and marks named here, on which the cases that were left depended.

**Test.** `TestWhatALostArchiveHadExpiredUnderAShorterRetentionIsNotMissing`.
