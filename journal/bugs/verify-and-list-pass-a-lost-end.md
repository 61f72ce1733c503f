# `archive verify` and `archive list` passed a recording that had lost its end, or all of it

**Found by** a model-run test of the archive, on real processes.

**How it showed.** With the cluster stopped, `verify` exited 0. `list` showed a shorter recording, or said that nothing was recorded.

**Cause.** `verify` knew how far a recording should reach only from the stores and other regions, and `list` stopped at the newest index.

**Fix.** Both use one function, which goes by the channel's end, the archive's note of it, and how far the catalog says that the region once came.

**Cost.** `verify` also fails for a match whose time passed while the cluster was stopped.

**Test.** `TestVerifyAndTheListMissTheLostEndOfARecording`
