# After one hole or read error, `repair` and the refill skipped what another region had whole

**Found by** a model-run test of the archive. Seven spans were missing, and the other region had six. None was restored. One file that gave EIO ended the whole
command.

**Cause.** A walk went on at its own archive's next index. Only "not found" and a bad checksum counted as faults of one object. And a hole that could not be
filled kept the patrol from running.

**Fix.** A walk goes on at the first span of which any region has an index or an object. An unreadable file is rewritten, by packagers too. The command collects
errors and goes on. The patrol has a goroutine of its own.

**Wrong guesses.** Counting EIO as damage would have been one line. But damage in every region lets a takedown replace a neighbouring segment with a filler.

**Cost.** None known; not measured.

**Test.** `TestOneLostSpanDoesNotCostTheRunBehindIt`, `TestRepairGoesOnPastAFileThatTheDiskCannotRead`, `TestAnUnreadableIndexOrObjectIsWrittenAgain`,
`TestAHoleThatCannotBeFilledDoesNotEndTheScrubOfWhatLiesBefore`.
