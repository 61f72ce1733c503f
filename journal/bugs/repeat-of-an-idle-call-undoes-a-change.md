# The repeat of a call that had changed nothing undid a later extension

**Found by** a model-run test of the control API and the operator's tools.

**How it showed.** A scheduler set the end that a match already had, and repeated that with the same key after the match had been extended. It ended at the old time.

**Cause.** Only a change left a receipt.

**Fix.** Every successful call with a key commits one.

**Cost.** Such a call takes a revision.

**Tests.** `TestARepeatOfACallThatChangedNothingUndoesNothing`.
