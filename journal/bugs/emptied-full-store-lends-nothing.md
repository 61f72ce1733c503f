# A store that has lost its state and cannot write lends nothing (open)

**Found by** a model, in reading what [an earlier fix](store-without-votes-lends-nothing.md) left, and shown in a test. It was not run on real processes.

**How it shows.** A store starts on an empty folder, and its first write fails. A slot that only its site has becomes a gap, though the copy is in its memory. The upload is refused.

**Cause.** Loans go out under the last stamp that the store's disk holds, and this disk has none.

**Tried.** Lending under the stamp that the failed write would have saved fills the slot. But peers then record that stamp. If the folder was only unmounted, the store that returns to its whole disk is taken for one that has gone back in time, and forgets its votes.
So the change was taken back. Peers would have to take a loan from a store with no stamp, without taking that for word of its disk.

**Why it was called a limit.** A store that has never written is absent. It confirms no upload, so its encoder knows that the slot is not saved, and the other two keep live on time.

**Test.** `TestAStoreThatCannotWriteLendsOnlyIfItHasItsState` demands the gap within three segments, and media from a store that has its state.

**Reopened** by a model's review of the limits. A loan with no stamp would fill the slot. `TestAStoreThatHasLostItsDiskAndCannotWriteLendsItsOnlyCopy` is marked.
