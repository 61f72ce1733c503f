# A bucket that keeps versions got no warning if only channels had a retention

**Found by** a model-run test of the archive.

**Cause.** The check asked only for the region's retention.

**Fix.** It also asks the catalog for any channel's, whenever the status is read. Only such a bucket costs that pass over the channels.

**Test.** `TestABucketThatKeepsVersionsIsReportedForAChannelsRetentionToo`
