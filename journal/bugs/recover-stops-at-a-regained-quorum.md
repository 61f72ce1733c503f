# `recover` found no quorum, and then stopped with 409 because there was one

**Found by** model-run tests, once after a restore and once with two full disks.

**How it showed.** The stores were not recovered until it was run again. Neither run's logs were kept. Making two members' folders unreadable for three seconds gave the same two messages.

**Cause.** A member whose folder is closed, at its start or between tries after an error, reported no id, just as one with an empty disk does. So `recover` did not wait for an election, which then took place while it gathered the shares.

**Fix.** A member says that its folder is closed, and `recover` waits for it. If the quorum returns later still, `recover` goes on to the stores. A member does not rebuild the log while its own folder is closed.

**Tests.** `TestMembersThatHaveYetToOpenTheirFoldersAreWaitedFor`.
