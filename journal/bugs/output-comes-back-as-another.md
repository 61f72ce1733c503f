# An output that was removed and added with a longer delay sent viewers back

**Found by** a model-run test of outputs. The playlist's end fell by nine segments.

**Cause.** A plan was compared only with the one before it.

**Fix.** The topology's record keeps the filter, window and delay of each removed output. The name can come back only with those.

**Cost.** About 60 bytes of the plan for each removed output, for good.

**Test.** `TestARemovedOutputComesBackOnlyAsItWas`
