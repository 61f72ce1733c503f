# Gaps that were decided behind the live window were not counted, so their alert never fired

A model-run test of the released build dropped frames at every site while two stores were down. The recording had three gaps, and
the counter did not move.

**Cause.** The counter saw only the rows of the live window, as the edge moved.

**Fix.** The core counts each new row with a gap, wherever it lies. Slots from before the packager started are left out, since it
cannot tell them from history; `status --incidents` has those.

**Cost.** None.

**Test.** `TestGapsCountWhereverTheyAreDecidedButNotFromBeforeTheStart`
