# One reading of `load` cleared all three holders of an unarchived match

**Found by** a model-run test of [the fix for drains](drain-strands-segments.md). A match had ended while the archives were behind. Its three drained stores all showed no channels, and stopping them put its segments out of reach.

**Cause.** `countHeld` judged each store alone, and counted the other two as places for its segments.

**Fix.** A store that the same reading has already cleared is no place. A drain now waits until the new stores have copied.

**Test.** `TestLoadDoesNotFreeAllTheHoldersOfAnEndedMatchAtOnce` fails without the fix. The first case passes on real processes.
