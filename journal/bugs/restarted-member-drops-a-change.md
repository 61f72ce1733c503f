# A control member that restarts with a lost change drops it without an alarm (open)

**Found by** a model's second reading of [a limit's argument](forgotten-change-leaves-no-trace.md), and shown in a test of three members.

**How it shows.** A and B confirm a change that no other node hears of. A stops, B is restored to before it, and B and C go on. When A returns, the change is erased from its disk, with any hold or takedown in it.
A's own store raises the alarm only if it had saved the change in its share before it stopped. Real processes were not tried.

**Cause.** A member does not record how far it has confirmed. After a restart, the entry looks like one that was never committed.

**Not tried.** Recording that position before the answer, or keeping an image whenever entries are overwritten.

**Test.** `TestAMemberThatRestartsWithALostChangeDoesNotDropItSilently` is marked. The member must still rejoin the log.
