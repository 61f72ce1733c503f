# A channel that could not be archived, or was removed too early, kept every other channel's media on the disk

**Found by** a model-run test on real processes: one bad byte in one archive index, and a match removed while a region was down.

**Cause.** Every channel writes to the same files, which go only whole.

**Fix.** The few copies that must stay are moved to the head of the log. That now includes undecided ones, which had still pinned their files, and starts a
minute after `retention` in place of a minute after twice that. The channel's own bytes stay, since the stores are their second place.

**Wrong guesses.** Starting sooner alone made it worse: 156 MiB against 118 in the same run. The moved copies were spread over the new files, and kept each of
those waiting in turn. A file that holds nothing else is now emptied at once.

**Cost.** At worst one byte is written again to free three.

**Test.** `TestAFewCopiesAreMovedOutOfAFileThatIsOtherwiseUnused`, `TestUndecidedCopiesAreMovedToo`, `TestAMovedCopyDoesNotKeepItsNewFileWaiting`, and the simulator's scene "one channel is never archived".
