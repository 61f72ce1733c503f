# A control member that restarts forgets which stores keep dropping out (open)

**Found by** a model, in reading what [an earlier fix](restarted-member-does-not-mend.md) left, and shown in a test. It was not run on real processes.

**How it shows.** After the leading member has restarted, a dead store's channels may be given at once to a store that was on probation. If that drops out again, they are mended again.

**Cause.** A member counts each node's lapses in memory.

**Not tried.** The control log would have to record them.

**Test.** `TestAProbationOutlastsTheMembersRestart` is marked, and strict with no restart.
