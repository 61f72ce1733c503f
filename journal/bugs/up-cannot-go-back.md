# `up` ignored an edit that undid another, and hung on ports that it had used before

**Found by** a model, on real processes.

**How it showed.** An `archive_retention` that was taken out of the file again stayed in force, with no word. After an `apply` on a second `--port`, `up` on the first never became ready.

**Cause.** The log takes a file, or an address, that it has had before for one that is merely old. So the edit was passed over, and the nodes listened on the plan's ports while `up` called the file's.

**Fix.** `up` notes in its folder which plan it last started on, and applies the file if that differs. Its nodes keep to the file's addresses, which it then puts in the plan.

**Test.** `TestUpGoesBackToAnEarlierFileAndEarlierPorts`.
