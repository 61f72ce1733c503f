# Deleting a missing object failed on an S3 server that answers 404

**Found by** a model's reading of minio-go, which takes only Amazon's 204.

**Fix.** The bucket's own `NoSuchKey` counts as done. The first try also took a proxy's bare 404, to which the library gives that code, and so would have called a takedown erased.

**Test.** `TestDeletingAMissingObjectIsDone`
