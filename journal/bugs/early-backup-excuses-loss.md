# After a restore from a backup that is older than a channel, what is lost passes for expired

**Found by** a model-run test of the archive, in one run on each of two builds. `57fe28e` does the same.

**How it shows.** A region keeps longer than the others. Its archive is rolled back to a copy from before a channel's first span, and the channel is younger than its retention.
What only that region kept answers 410, `verify` passes and `status` is content. Nothing tells the operator to look for a newer backup. A test shows the same if such a channel's very first span, or all its spans, are removed from the archive.

**Cause.** By reading: the backup has the archive's id and nothing of the channel, so it passes for an archive that has yet to start it. It starts where the others' history does.

**Fix.** [The catalog](../archive-catalog.md) says what a region owes, whatever its archive looks like. A span that is owed and nowhere is reported, and answers 503.

**Test.** `TestWhatABackupFromBeforeAChannelsFirstSpanLacksIsMissed` and `TestARegionMissesAFirstSpanThatItOnceHad`.
