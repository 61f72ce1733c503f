# A control member that restarted with a lost change dropped it without an alarm

**Found by** a model's second reading of [a limit's argument](forgotten-change-leaves-no-trace.md), and shown in a test of three members.

**How it showed.** A and B confirmed a change that no other node heard of. A stopped, B was restored to before it, and B and C went on. When A returned, the change was erased from its disk, with any hold or takedown in it. Real processes were not tried.

**Cause.** Raft does not record which entries are committed. After a restart, the entry looked like one that never was.

**Fix.** A member records the last committed change in its database before it applies it, and replays its log that far when it starts. It then finds the fork as a running member does, and keeps an image.
A follower that [never heard of the commit](unheard-commit-is-dropped.md) is a bug of its own.

**Not chosen.** Keeping an image whenever entries are overwritten, since every change that failed with a leader would then raise the alarm.

**Cost.** One more synced write at each member for each batch of changes, and none for reads. A member now replays its log before it votes, where it used to do so afterwards.

**Test.** `TestAMemberThatRestartsWithALostChangeDoesNotDropItSilently`
