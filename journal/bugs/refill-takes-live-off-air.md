# With two regions, refilling one archive filled the stores and stopped live, though both regions recorded

**Found by** a model-run test of the disks, which moved one region's archive to a slow, empty bucket.

**Cause.** A region reported one number, below which it had everything. While it copied its past that number stayed at the channel's start, so no recent
slot was known to be in two archives. Removing the step that relied on one archive had exposed this.

**Fix.** While a chain has holes, a `mend.Follower` checks its newest spans, and the report names that run too. A disk under pressure counts it as the second
of two archives. The floor still goes by the first number alone.

**Wrong guess.** Reporting the recording's end as soon as all above the floor is whole. A store with a lower floor would then have counted the archive for slots that it lacks.

**Cost.** Two more numbers in `Archived`. During a refill each new span is read back as after a restart, and the stores keep every outcome since it began. Not measured.

**Tests.** `TestARefillingArchiveReportsWhatItHasRecordedMeanwhile`, `TestFullStoresCountARefillingArchiveForWhatItHasAndNoMore`.
