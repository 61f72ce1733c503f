# A mistyped retention, a changed folder or a packager under another region deleted recordings at once

**Found by** a model-run test that played an operator.

**Cause.** The packager applied its newest file's retention to whichever folder it had opened.

**Fix.** The archive records its retention, and a shorter one waits a day. A change of place or region ends all work on the old archive. Deletions are logged.

**Cost.** Shortening a retention takes a day, or a confirmation.

**Since then.** [The catalog](../archive-catalog.md) has replaced the notes and marks named here, and the tests show the same fault under it.

**Test.** `TestAShorterRetentionWaitsADayOrForAnOperator`, `TestMovingAnArchiveWhileRunningLeavesTheOldOneAlone`,
`TestWithoutTheLogNothingIsDeleted`.
