# Where hosts' files differ, a store that was down during a change refused it for good

A model-run test of the operator's tools found it. The added channel had only two sites.

**Cause.** Only a file that two stores have byte for byte is fetched, and the store's own copy had come too late.

**Fix.** A node takes its own refused file once that plan is in force elsewhere.

**Cost.** None.

**Test.** [The control log](../plan-in-the-log.md) has since replaced this mechanism. The same fault is tried there by `TestAHostKeepsItsOwnSettingsWhateverOthersAreGiven`.
