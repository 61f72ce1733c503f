# `status` called a match "starting" while a recovery's hold kept it off air

**Found by** a model-run test on real processes.

**How it showed.** A match began during [a hold](hold-keeps-live-off-a-window.md). `status` said that its first slot "starts" at a past time, even after its end, and could exit with 0.

**Cause.** A packager calls a channel stalled when its edge stops, and this one never had an edge.

**Fix.** A channel with nothing listed is late from three segments after its start, if one of its stores holds slots back. The manual and `recover` now say that a match which ends during the wait stays off until the hold ends.

**Test.** `TestAMatchThatAHoldKeepsFromStartingIsLate`
