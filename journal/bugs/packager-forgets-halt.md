# A packager forgot at a restart that it had halted a channel

A model's reading of the code found it; the runbook says that a halt outlasts a restart. Restarted, a packager could hear only the
other outcome, and serve other bytes under the same name.

**Cause.** The halt was only in memory.

**Fix.** It is saved within a second in `halted`, in the data folder, with the channel's fingerprint and the cluster's id. It was
not tried on real processes.

**Cost.** A restart no longer brings such a channel back.

**Test.** `TestAHaltOutlastsARestart`, `TestHaltsAreReadBackOnlyForTheirClusterAndTimeline`
