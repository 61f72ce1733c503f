# A control member dropped a lost change without an alarm if it never heard of the commit

**Found by** the model that fixed [the wider bug](restarted-member-drops-a-change.md), in a test of three members.

**How it showed.** The leader confirmed a change that only it and one follower had. The follower stopped before it heard that the change was committed, which took 20 to 40 ms. The leader was restored without `--restored`, and went on with the third member.
When the follower returned, its entry was overwritten, and there was no alarm.

**Cause.** To the follower, the entry looked like one whose call got 503.

**Fix.** A barrier states its proposer's position, and a member records and applies that much before it acknowledges the barrier. A change is confirmed only once such a barrier is committed, so two members know of its commit.
Earlier releases ignore a barrier's data, so this needs no gate.

**Not chosen.** A plain barrier. The message that carries it has the leader's commit index, but Raft acknowledges the message before it applies anything.

**Cost.** Each change takes a second entry, and so a second round of the log. With the reference delays, 1,000 channels and 500 changes a second, in one run of 15 s each on a busy machine,
the median went from 75 to 210 ms, and p99 from 168 to 370 ms. That misses the target of 250 ms.

A change at a follower has since lost its second round. The leader answers the follower's request once it has recorded the commit, and those two are a majority.
The follower makes a barrier only if that answer is not there yet, and stops waiting for it when the answer comes. A leader of an earlier release never gives it. A change at the leader still takes two rounds, which are each half as long as a follower's.
`TestAChangeAtAFollowerTakesOneEntry` shows that, and `TestAChangeIsConfirmedOnlyOnceTwoDisksRecordItsCommit` now asks at a follower too.

**Test.** `TestAFollowerKeepsALostChangeThoughItStoppedAsThatWasConfirmed`. `TestFewLargeEntriesAreKeptBelowASnapshot` now counts only the large entries, against the same bound.
