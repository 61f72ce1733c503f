# The only copies became gaps, or slots were late, while stores restarted in turn or their holder was away

**Found by** a model-run test of the first release. A starting store had nothing to give, an absent one was given up after 10 s, and a rolling restart went on before ffmpeg was back.

**Fix.** A starting store lends its copies, old slots wait for `wait_for_site`, and a store keeps its encoder's init segment across a restart. The cost was not measured.

**Test.** `TestAStoreThatKeepsRestartingLendsItsCopy`, `TestAnOldSlotWaitsForASiteThatOnePeerHears`, `TestAStreamThatResumesWithoutItsInitSegmentLosesNothing`.
