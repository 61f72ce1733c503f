# `up` on a renamed folder started a new cluster in the old place, and listed the history as gaps

A model-run test of the operator's tools found it.

**Cause.** The generated file has whole paths. `up` found them empty, and formatted. It also never looked in a bucket before it formatted.

**Fix.** `up` rewrites the paths when the folder's credentials are not where its file says. It formats nothing if a bucket has recordings of a
channel.

**Cost.** Rewriting the file drops its comments.

**Test.** `TestAFolderThatWasRenamedResumesInItsNewPlace`, `TestAClusterWithRecordingsInABucketIsNotFormatted`
