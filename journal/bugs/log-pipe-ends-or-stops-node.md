# A closed log pipe ended every node, and a full one took a packager off air

A model-run test of the released build closed the reader of the nodes' standard error, and five of five ended at their next line.
With the pipe full, a packager stopped dialling its stores and answered 503.

**Cause.** Go ends a program that writes to a closed standard error, even with SIGPIPE ignored. Lines were written by whoever
logged, often under a core's or a link's lock.

**Fix.** Every command that runs until stopped catches SIGPIPE, and logs through `monitor.Outlet`, which queues up to 1 MiB and
then drops lines and counts them. Tools still end when their reader does.

**Cost.** A line that is still queued at a crash or SIGKILL is lost. An exit waits up to 1 s for the log.

**Test.** `TestNodesRunWhateverBecomesOfTheirLog`, `TestALogThatIsNotReadHoldsUpNobodyAndSaysWhatItLost`
