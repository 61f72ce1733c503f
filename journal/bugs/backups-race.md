# A change of plan races with the sweep of held requests

**Found by** a model tester, in a build with `-race`. No harm was seen.

**Cause.** `Origin.Reconfigure` replaced the list of backup regions while other goroutines read it to derive a channel's state.

**Fix.** The list is behind an atomic pointer, as the outputs are. It costs nothing.

**Test.** `TestAChangeOfPlanRacesWithNoRequest`, under the race detector.
