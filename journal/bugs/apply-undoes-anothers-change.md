# `apply` from a stale copy silently undid another operator's change

A model-run test of the operator's tools found it. A planned match never started.

**Cause.** `apply` never compared the operator's copy with the file in force.

**Fix.** It refuses a file that would put back what has changed since that copy, and writes the file in force beside it.

**Wrong guesses.** Comparing whole channels let any other edit of the same channel hide the undo, and left out packagers and tuning. A second model-run test showed that. Each setting is now compared by itself.

**Cost.** It cannot tell if the copy is edited in place. For addresses and folders, see [stale-copy-puts-address-back](stale-copy-puts-address-back.md).

**Test.** [The control log](../plan-in-the-log.md) has since replaced this mechanism. The same fault is tried there by `TestTwoFilesFromOneCopyConflictOnlyOnOneKey`.
