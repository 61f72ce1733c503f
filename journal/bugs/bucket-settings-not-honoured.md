# Buckets in other regions or with Object Lock were refused, and retention freed nothing in one with versions

**Found by** a model's comparison with S3's documentation.

**Cause.** The region was forced, a PUT had no checksum, and a DELETE only hides a version.

**Fix.** The bucket's own region is used, and every PUT has a checksum. Old versions are their owner's safety net, so packagers do not delete them: they report
a bucket that has no lifecycle rule for that.

**Cost.** None known; not measured.

**Test.** `TestEveryPutHasAChecksumAndIsSignedForTheBucketsOwnRegion`, `TestABucketWithVersionsNeedsALifecycleRule`.
