# Applying an export deleted archived matches, and undid a scheduler's changes

**Found by** a model-run test of the control API and the operator's tools.

**How it showed.** A match that had been extended went off air at its old end, and a cancelled booking came back. An unedited export deleted a recording if the operator's own file was an earlier export. `apply` exited 0 each time.

**Cause.** `apply` compared the file with `--config`, though it came from the plan at a later revision. All that the API had made then looked like an edit, and the archived channels that an export leaves out looked like removals.

**Fix.** An export is merged against the plan at its own revision, and absence counts only within what it covered. [Copies of the plan](../copies-of-the-plan.md) has the design.
A file that has lost its first line is refused if it would bring back what the API has replaced since the last apply, or delete a recording that the API made.

**Wrong guesses.** That the history had every change. Random histories showed that a recovery changed ladders and archived channels with no event, so that a replay gave a wrong base.
That an unedited export never means anything. It may take back an edit of itself that was applied, and is then refused unless forced.

**Cost.** An old export no longer rolls the plan back. The state keeps a second copy of those parts of the last file that it did not set.

**Tests.** `TestConfirmedChangesSurviveAppliesAndRecoveries`, `TestAnEditedExportUndoesNothingThatTheAPIDidMeanwhile`, `TestOnlyAnExportThatHadARecordingCanDeleteIt` and `TestTwoEditsOfOneExportDoNotUndoEachOther`.
