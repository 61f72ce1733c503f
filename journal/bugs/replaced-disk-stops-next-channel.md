# After a disk was replaced, the next channel that was added could stay off air until `recover`

**Found by** a model-run test of the operator's tools. It needed a second replaced disk, or another site down, when the channel was added.

**Cause.** A store with an empty folder reads its file as number 0. The keeper of files then gave it the cluster's number, but the core kept 0.
So the core took its peers' file for a newer one for as long as the file stayed the same, and gave up its seat on the next channel, on which an earlier life might have voted.
A restart cured it, which hid it from the tests. The same 0 ranked its word on slates and ladders.

**Fix.** A store's core gets the highest number under which any store has its plan in force. Renumbering only a shared file would have left the bug on hosts whose files differ in folders.

**What stays.** The number of a peer that has edited its own addresses alone is not taken, since it may outrank a later plan. The store waits for the next file, as before.

**Cost.** An empty store reads its configuration once more as it starts.

**Test.** [The control log](../plan-in-the-log.md) has since replaced this mechanism. The same fault is tried there by `TestAStoreThatLostStateIsAFirstVoterOnlyOfAChannelThatWasCreatedSince`.
