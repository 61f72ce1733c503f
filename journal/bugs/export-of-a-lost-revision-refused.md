# An export from shortly before a recovery can be refused (open)

**Found by** a model, while fixing [the wider case](export-refused-after-a-recovery.md).

**How it shows.** An export is newer than the image from which `recover` rebuilt the log, and the plan changed both before and after it. `apply` answers 409, and changes nothing.
So it does for a reader's export of that time which hides a passphrase, and it may if both the recovery and a later call have changed the nodes or settings.

**Cause.** Shares have each thing's last value alone, so nothing says what the export had before it was edited.

**Meanwhile.** Export again, or give the unedited export as `--config`.

**A fix** needs the export to carry a hash of each key, which [was judged too noisy](../copies-of-the-plan.md#finding-what-was-edited-in-an-export). It has not been tried.

**Test.** `TestAnExportFromAmidTheChangesThatARecoveryAdoptsCanBeApplied`
