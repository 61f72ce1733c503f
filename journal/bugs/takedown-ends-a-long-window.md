# Taking down a match's last seconds ended an output's whole window

**Found by** a model-run test of viewers and outputs.

**Cause.** `isTakenDown` judged every live manifest of an ended channel by the cluster's last window.

**Fix.** An output's own window plays on [around those segments](window-offers-a-takedown.md), as it does before the end. It costs nothing.

**Test.** `TestATakedownAtAMatchsEndLeavesALongWindowPlaying`
