# Archives kept a record for each key period for ever

**Found by** a model's reading of the code. A record takes 21 KB.

**Cause.** Records lie among the init segments, which are few and are never deleted.

**Fix.** Once in every one or two retentions, a channel's worker reads all its indexes, a few with each span that it deletes. It then deletes the records that none names, if their period has expired and the newest span has later keys.
To delete by period alone would lose recordings: while a key server is down, a held span names the keys of a period that is long over.

An ended channel's last index is never deleted, and keeps the records that it names. [Restarts starved the sweep](restarts-starve-the-sweep-of-keys.md), which is fixed too.

**Test.** `TestRetentionDeletesTheKeysThatNoKeptSpanNames`.
