# A control member that restarted forgot which stores keep dropping out

**Found by** a model, in reading what [an earlier fix](restarted-member-does-not-mend.md) left, and shown in a test.

**How it showed.** After the leading member had restarted, a dead store's channels could be given at once to a store that was on probation.

**Cause.** A member counts each node's lapses in memory.

**Fix.** A member answers each report with that node's lapses, and the node repeats them in its reports. A member takes them from the first report that it hears. So they last while that node or any member goes on running.

**Not chosen.** Recording them in the control log, which would change its format. After a power cut of them all, every node begins with none.

**Cost.** One field in a report and in its answer, which earlier releases ignore.

**Tests.** `TestAProbationOutlastsTheMembersRestart` and `TestLapsesThatAMemberIsToldOfAreForgottenInTime`
