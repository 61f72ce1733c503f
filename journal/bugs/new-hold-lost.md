# Stores freed a newly held recording that no archive had

**Found by** a model-run test of the archive. The region that keeps for ever was down, and the others had expired a match that the stores still served. The operator put a hold
on it, and then took that region out of the file. All 16 sampled segments went from 200 to 410.

**Cause.** A report leaves out what is past the retention and not held, but [named only the retention](longer-retention-frees-expired-slots.md). After a new hold the stores
went on counting it, and no packager recorded the held spans again, even after a restart.

**Fix.** A report also carries a digest of the channel's holds, and counts only while the store's file has the same. Other holds start a packager's duty afresh, and its
check of what the stores have does not take the mark of expiry as an excuse inside a hold.

**Cost.** Eight more bytes in `Archived`. After any change of a channel's holds, each region reads back what the stores have of it, and counts for nothing until then. Not measured.
Reports on a channel that has left the cluster file are still weighed by the file alone. A channel now leaves the plan [only once no store need keep any of it](archived-before-it-is-recorded.md).

**Tests.** `TestStoresFreeWhatIsHeldOnlyOnceTwoArchivesHoldIt`, `TestUnderANewHoldAnArchiveGetsBackWhatItExpiredBeforeItVouchesForIt`.
