# An export from shortly before a recovery was refused

**Found by** a model, while fixing [the wider case](export-refused-after-a-recovery.md).

**How it showed.** An export was newer than the image from which `recover` rebuilt the log, and the plan had changed both before and after it. `apply` answered 409. So it did for a reader's export of that time which hid a passphrase.

**Cause.** Shares have each thing's last value alone, so nothing said what the export had before it was edited.

**Fix.** `apply` takes what the recovery left alone from the history, and the rest from the file itself, as an admin or a reader would have seen them. If the result has the export's digest, it is the unedited export.

An edit of something that the lost revisions changed too is a conflict, since the value that was edited is gone. Two exports with different values of it can be edited into one file, and only a hash tells them apart.

**Test.** `TestAnExportFromAmidTheChangesThatARecoveryAdoptsCanBeApplied`
