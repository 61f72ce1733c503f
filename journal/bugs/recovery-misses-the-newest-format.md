# After `recover`, a slate can miss a format that began in the last archived slots (open)

**Found by** the model that made [`recover` recall formats](recovery-forgets-formats.md). It takes an undeclared change of format, the loss of every store's disk within two slots of it, restarted packagers, and then no input.

**Cause.** A slot names the presentation record from before its own outcome.

**Not fixed.** `recover` would have to pass on the last slot's init segments too. That was not tried.

**Test.** `TestAGapAfterARecoveryHasTheFormatOfTheLastArchivedSlot` is marked. It fails if the slate has a format that the track never had.
