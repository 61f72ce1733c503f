# A passing read error made members give up sound folders

**Found by** a model that compared the product with the libraries and standards that it relies on.

**How it showed.** A snapshot's `meta.json` was unreadable for 5 s at two stores. There was no quorum a minute later.

**Cause.** Raft's listing skips a snapshot that it cannot read, so the entries before it seemed lost.

**Fix.** Lockstep lists the snapshots itself, and tries again after an error. Bolt's errors in growing its file, which lose their errno, no longer count as damage either.

**Tests.** `TestASnapshotThatCannotBeReadForAWhileDiscardsNothing`.
