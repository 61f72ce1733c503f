# Making a hold longer raised the alarm for a dropped hold

**Found by** a model-run test of the archive, in three runs of three.

**How it showed.** A hold's end was moved later. Every region turned degraded with "will delete more of channel", though nothing more would be deleted.

**Cause.** A recorded hold got a day's notice unless the cluster file had one of exactly the same times.

**Fix.** A hold that lies within one of the file's needs no notice. The longer one gets its own if it is taken out.

**Cost.** None. A hold that only several others covered together still got a notice, until [the catalog](../archive-catalog.md) kept a channel's holds as one set of times.

**Test.** `TestOnlyAHoldThatKeepsLessGetsANotice`.
