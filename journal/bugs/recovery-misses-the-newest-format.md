# After `recover`, a slate could miss a format that began in the last archived slots

**Found by** the model that made [`recover` recall formats](recovery-forgets-formats.md). It took an undeclared change of format, the loss of every store's disk within two slots of it, restarted packagers, and then no input.

**Cause.** A slot names the presentation record from before its own outcome.

**Fix.** `recover` also reads the init segment of each track's last media in the newest index, and adds its format to the record, from the slot at which it began. Stores need no change.

**Cost.** One more small read for each track and region.

**Tests.** `TestARecoveryFindsAFormatThatBeganInTheLastArchivedSlots` and `TestAGapAfterARecoveryHasTheFormatOfTheLastArchivedSlot`. The fix was not run on real processes.
