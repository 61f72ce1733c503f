# A packager whose virtual machine was frozen serves an old manifest (open)

**Found by** a model, in reading the limits of [leases](../leases.md). No real machine was frozen.

**Cause.** A lease is counted on the packager's clocks. If all of them stand still while other regions go on, it outlives its promise, and a manifest can go back for up to 2 s. That breaks promise 3. A paused process and a suspended Linux host [are safe](lease-outlives-suspend.md).

**Not chosen yet.** Asking the stores for each batch of requests trusts no clock, and adds a round trip to each answer.

**Test.** `TestAPackagerWhoseClocksHaveStoodStillAsksBeforeItAnswers` is marked. It shows that the packager asks nobody while its clock says that a lease holds.
