# The control log kept 8,192 entries below each snapshot, however large they were

**Found by** a model, by reading. A run of large `apply` calls could have filled a member's disk, which its store shares.

**Cause.** A snapshot is taken by bytes, but Raft counts what it keeps below one in entries.

**Fix.** The member tells Raft how many of the latest entries fit in 64 MiB.

**Cost.** A follower that is behind by more gets a snapshot.

**Test.** `TestFewLargeEntriesAreKeptBelowASnapshot`
