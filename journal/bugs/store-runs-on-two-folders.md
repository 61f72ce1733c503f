# A store whose `data` was changed with `apply` ran on the old folder and the new in turn

A model-run test of the operator's tools found it. After a second restart all three stores had forgotten.

**Cause.** A store with nothing kept fetched the file in force before it started only if the plan differed, and folders are no part of the plan.

**Fix.** It takes a later file that two stores share if its folder is where that says, and waits up to 3 s for a first answer.

**Cost.** A store on an empty folder starts up to 3 s later if its peers hang.

**Test.** [The control log](../plan-in-the-log.md) has since replaced this mechanism. The same fault is tried there by `TestAHostKeepsItsOwnSettingsWhateverOthersAreGiven`.
