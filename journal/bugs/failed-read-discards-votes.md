# One failed read of the votes log discarded the file, and the media that it named

**Found by** a model's review, with injected errors.

**Cause.** An unreadable file counted as absent, and the next checkpoint deleted it.

**Fix.** The read is tried for 10 s. The file is then set aside and read again later, and the media stays until the store has refilled.

**Test.** `TestAVotesLogThatCannotBeReadForAMomentIsNotForgotten`, `TestCopiesAreFoundAgainOnceTheirVotesLogCanBeRead` and
`TestUnreadableFilesOutliveCheckpointsUntilDiscarded`.
