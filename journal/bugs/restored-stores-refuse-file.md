# Stores that were restored from backups refused the cluster file in force

A model-run test of the operator's tools found it. A channel that had been added since was off air, with no way out.

**Cause.** They started on the backup's file, and judged the newest as a change that came too late.

**Fix.** With `--restored`, a store whose own file has changed since the backup starts on that, as on an empty folder.

**Cost.** None.

**Test.** [The control log](../plan-in-the-log.md) has since replaced this mechanism. The same fault is tried there by `TestAnOldDiskDoesNotVoteDownAChangeWhenEverybodyRestarts`.
