# `control confirm` missed a region's lost retention if the cluster file had no channels

**Found by** a model-run test of the operator's tools.

**How it showed.** Every channel came from the API. A recovery lost an `apply` that had lengthened the regions' retention. `confirm` passed, and every archive deleted a recording that the operator's file kept.

**Cause.** Regions were compared only inside the loop over the file's channels.

**Fix.** They are compared by themselves too.

**Test.** `TestARegionsLongerRetentionIsFoundInAFileWithNoChannels`.
