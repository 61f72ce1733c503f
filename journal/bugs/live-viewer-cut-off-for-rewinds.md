# A slow live viewer was cut off to make room for rewinds

**Found by** a model, in tracing one failure of `TestARushOfStalledRewindsIsRefusedBeforeItCanBeCutOff` on saturated cores. The live viewer's body was cut short. That run's log does not say which of two causes it was, and each was then shown with a viewer that waited.

**Causes.**

- A packager that is over its limit of unsent bytes cuts off responses that have taken over a second, rewinds first. But that order held only among those old enough, and within one event loop. So a live response went while younger rewinds, or another loop's, stayed.
- The test's limit was exactly one body. Under TLS the sealed records count too, so the live response alone was over it, and was rightly cut off if it took a second.

**Fix.** A live response is cut off only if live ones alone are over the limit. The test has room for a body and a quarter, which admits the same two rewinds as before.

**Cost.** A live response that does not leave at once is counted twice. That was not measured.

**Test.** `TestASlowLiveViewerIsCutOffOnlyForOtherLiveViewers`. Over sockets, all four servers cut such a viewer off before the fix, and none after.
