# With no quorum, a removed node that still ran made others start with no channels

**Found by** a model that read how shares are gathered, and confirmed by a test.

**How it showed.** A store with an empty disk, started while the control log had no quorum, ran with no channel. An encoder borrows its plan in the same way, `status` reads it so, and `recover` takes the latest changes so.

**Cause.** Only the newest share of each group counts. A node that has been removed still follows the topology, and hosts' files still name it, so its share could be the newest, with no channel or takedown in it.

**Fix.** Such a share stands for no group. Only its topology and revocations are taken.

**Test.** `TestTheShareOfANodeThatHasLeftThePlanStandsForNoGroup`.
