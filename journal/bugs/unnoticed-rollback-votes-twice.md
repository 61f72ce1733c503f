# A store whose disk is rolled back may vote twice, if no node in reach heard the lost writes (a limit)

**Found by** the model that designed the stores' stamps.

**How it shows.** A and B decide a slot while C is cut off. A is restored without `--restored`, or formatted. B and the packagers that heard the outcome are then cut off in turn, and A and C decide the slot again.

**Why it cannot be avoided.** In a second run, A was stopped at the moment of its snapshot and never voted, and B's site is lost along with those packagers. A and C have the same disks and messages in both.
The second must publish, since two sites are healthy. Waiting for B at every start of A would break that promise.

**What the product says.** Any node in reach that heard a lost write makes A disown its votes. A node that later sees both outcomes halts the channel and raises an alert.

**A second reading,** by a model that did not write the argument, found that it holds.

**Tests.** `TestARunningStoreForgetsOnlyOnAPackagersWordAboutItsOwnDisk` and `TestTwoOutcomesHaltTheChannel`
