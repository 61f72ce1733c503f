# A mistyped retention, a changed folder or a packager under another region deleted recordings at once

**Found by** a model-run test that played an operator.

**Cause.** The packager applied its newest file's retention to whichever folder it had opened.

**Fix.** The archive records its retention, and a shorter one waits a day. A change of place or region ends all work on the old archive. Deletions are logged.

**Cost.** Shortening a retention takes a day, or a confirmation.

**Test.** `TestAShorterRetentionWaitsADayOrForAnOperator`, `TestMovingAnArchiveWhileRunningLeavesTheOldOneAlone`,
`TestANodeWhoseFileIsNotConfirmedDeletesNothing`.
