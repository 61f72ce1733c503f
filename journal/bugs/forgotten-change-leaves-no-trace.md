# A confirmed change is lost if every node and archive that can be heard has forgotten it (a limit)

**Found by** the model that designed [the control log](../control-log.md).

**How it shows.** Members A and B confirm a change while C and the witnesses are cut off. A dies, and B is restored to before the change without `--restored`. B and C then go on without it.
It is the same if all stores and witnesses are restored, and each archive that answers is as old.

**Why it cannot be avoided.** Take a second run in which the call was never made, A dies at the same moment, and B is only stopped and started. Every disk in reach, and every message, is the same in both.
In the second the log must go on, since only one site is lost. In the first it must not. Confirming only once a third node has the change would not help against restoring that node too, and would stop all changes while those nodes are away.

**What the product says.** Any node, running member or archive that turns up with the change raises `LockstepControlFork`. Its holds, takedowns and revocations are kept, and the history lists what else was lost.
With `--restored` on most members, they wait for `recover`, which names the last revision that it has.

**A second reading,** by a model that did not write the argument, found that it holds. It does not cover [a member that has the change on its disk, and never heard that it was committed](unheard-commit-is-dropped.md), which is fixed.

**Tests.** `TestAnArchivesNewerImageOutlivesALogThatHasGoneBack` and `TestRestoredMembersWaitForARecovery`
