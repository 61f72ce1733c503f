# An upgrade that went on without a node reported a failure, and later an edit that nobody had made

**Found by** a model, on real processes of both releases.

**How it showed.** With the first site gone, `status` did not say what to do, and `control import --yes` failed although the log had begun.
A packager that was upgraded after the import stayed degraded, saying that its file had been edited.

**Cause.** The import reported every member's failure. The log knows only the file that was in force, and `apply` of `01d3ce3` left older ones on the hosts.

**Fix.** An import succeeds with a majority. A file that is as `01d3ce3` last saw it is no edit.

**Tests.** `TestAnImportNeedsTwoMembers` and `TestTheOldFileOfANodeThatIsUpgradedAfterTheImportIsNoEdit`.
