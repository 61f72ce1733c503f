# A node that reaches no node which has heard of a takedown or a revocation does not obey it (a limit)

**Found by** a model's review of the manual's limits. [Any store or packager passes those on](revocation-does-nothing.md).

**Why it cannot be avoided.** In one run a region is cut off, and an admin revokes a user or takes a range down. In another, nobody does, and every other place is down. The region sees the same in both.
In the second it must go on serving recordings, and admit the admin who runs `recover`. A lease that ran out would stop both.

**What the product says.** `lockstep takedown` names each node that has not confirmed, and `status` shows those that are out of reach.

**A second reading,** by a model that did not write the argument, found that it holds.

**Test.** `TestATakedownAndARevocationGetThroughAnotherGroupsPackager`
