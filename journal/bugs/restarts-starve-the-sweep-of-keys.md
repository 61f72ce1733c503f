# A packager that restarted now and then never swept expired keys

**Found by** a model's reading of [the sweep](keys-outlast-the-retention.md).

**Cause.** A sweep read eight indexes for each span that was deleted, so it took an eighth of the retention. A restart, or the end of a visit to an archived channel, forgot it.

**Fix.** It goes on for up to 2 s after each span. A month of indexes at 10 ms each then takes under four hours, in place of nearly four days. A sweep that a restart still meets is done by the next.

**Cost.** The same reads, closer together.

**Test.** `TestKeysAreSweptThoughThePackagerRestartsEverySpan`
