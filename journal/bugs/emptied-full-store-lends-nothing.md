# A store that has lost its state and cannot write lends nothing (open)

**Found by** a model, in reading what [an earlier fix](store-without-votes-lends-nothing.md) left, and shown in a test. It was not run on real processes.

**How it shows.** A store starts on an empty folder, and its first write fails. A slot that only its site has becomes a gap, though the copy is in its memory. The upload is refused.

**Cause.** Loans go out under the last stamp that the store's disk holds, and this disk has none.

**Not tried.** Peers would have to take a loan from a store with no stamp, without taking that for word of its disk.

**Test.** `TestAStoreThatCannotRecordTheLossOfItsDiskStillLends` is marked, and strict for a store that has its state.
