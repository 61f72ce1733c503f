# A slot that only one site had became a gap while that store's disk hung

**Found by** a model's reading of [the fix for a write that fails](store-without-votes-lends-nothing.md), and shown in a unit test.

**How it shows.** One store's disk stops answering, and the other two sites lose the same input. They decide a gap, though the third site's encoder has the slot and its store is in reach.

**Causes.** Every message waited for the write of votes, loans included. A copy whose own sync hung was lent only when that was given up, after 20 s. And after `SyncPatience`, uploads were refused unread.

**Fix.** After `StuckWrite`, a store sends loans ahead of the write, for slots that a peer lacks and neither has offered. It states that it is starting while it does, and is otherwise as silent as before.
A copy whose sync has taken that long is lent from memory. Uploads that will be refused are read first.

**Not chosen.** Treating a long write as a failed one. Every slow sync would then cost a reopening of the log, and all that waited for it.

**Cost.** A timer for each saved copy.

**Tests.** `TestAStoreWhoseWriteHangsLendsItsOnlyCopy`, which also checks that nothing binding is sent, and `TestAStoreWhoseDiskHangsLends`.
