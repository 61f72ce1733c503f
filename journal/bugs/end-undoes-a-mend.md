# With a late source, ending a match just after a mend gave it back to the dead store

**Found by** a model-run test of the core, on real processes.

**How it showed.** A source was 60 s late, and its only fed site's store died and was replaced. `/end` came 22 s after the death. Uploads were then forwarded to the dead store, the playlist did not end for 5 minutes, and its last 6 segments were gaps.

**Cause.** An assignment is dated by the hosts' clocks, though the voters make it at once. The end is dated by the source, so the assignment now lay beyond it and counted for nothing.

**Fix.** Any change that puts a channel's end before such an assignment dates that at the last slot, as a mend after the change would have been.

**Test.** `TestEndingAMatchDoesNotUndoAMend`. The finder's case passed in one run.
