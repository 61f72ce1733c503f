# A slot that only one site has becomes a gap while that store's write of votes hangs (open)

**Found by** a model's reading of [the fix for a write that fails](store-without-votes-lends-nothing.md), and shown in a unit test. It was not tried on real processes.

**How it shows.** One store's disk stops answering, and the other two sites lose the same input. They decide a gap, though the third site's encoder has the slot and its store is in reach.

**Cause.** A store lends without votes only once a write has failed. While one hangs, its peers pass it over, and after `SyncPatience` it refuses uploads unread.

**Not tried.** Treating a long write as a failed one. It may still land, so the store could not reopen its log until it had ended.

**Test.** `TestAStoreWhoseWriteHangsLendsItsOnlyCopy` is marked, for that one slot. The others must still decide it, and publish the slot that they have.
