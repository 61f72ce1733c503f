# Without a quorum of the control log, the plan cannot change and nothing is deleted (a limit)

**Found by** the model that designed [the control log](../control-log.md).

**How it shows.** Two members are down, or one is down and another restarts without reaching most witnesses. Channels stay on air, calls get 503, and archives grow.

**Why it cannot be avoided.** A member that is alone cannot tell whether the other two are dead, or are cut off and confirming changes. In the second run, its own change could contradict one of theirs, and its deletion could take what they have just put on hold.
With A away and B restarted, B and C cannot tell whether B was only stopped, or was restored to before a change that A and B confirmed. Only A or the witnesses have that evidence, and to go on would lose the change.

**What the product says.** The 503 and `lockstep control status` name whom the member waits for, and `LockstepControlNoQuorum` fires.

**A second reading,** by a model that did not write the argument, found that it holds.

**Tests.** `TestAnOldDiskDoesNotVoteDownAChangeWhenEverybodyRestarts` and `TestWitnessesLetTwoMembersRestartWithoutTheThird`
