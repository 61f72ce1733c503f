# A held `start=` request crashed the packager when its channel was given an end

A model-run test of the released build held a request for the next slot and ended the channel there. Both packagers panicked, with
all their channels.

**Cause.** The range was checked only when it was parsed, and had become empty. Nothing recovered from a panic in a viewer's job.

**Fix.** An empty range answers 404. A panic in a job or in rendering a live manifest now fails only its requests, and is logged.
One under the core's lock still ends the process, since the core may be half changed.

**Cost.** None.

**Test.** `TestAHeldStartThatTheChannelEndsBeforeIsNotFound`, `TestAJobThatPanicsFailsAlone`,
`TestAManifestThatCannotBeRenderedFailsAlone`, `TestAVitalPanicIsNotContained`
