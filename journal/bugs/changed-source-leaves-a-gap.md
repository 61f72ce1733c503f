# A new `pid` for the pictures, or a change of `input` that was taken back, cost a segment

**Found by** a model-run test of feeds on real processes. The manual says that neither does.

**Cause.** A new `pid` ended the run at once. And when the plan changed again during a handover, the old feed spoke for the input once more, and took the other's timestamps for a jump.

**Fix.** Other pictures are a new source, and take over as a new address does. A feed that has once given way stays silent.

**Cost.** None.

**Tests.** `TestANewPIDForThePicturesTakesOverWithNoGap` and `TestAChangeOfInputThatIsTakenBackCostsNoSlot`.
