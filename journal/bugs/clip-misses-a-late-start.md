# A clip of a match's opening gave up if the source was over 30 s late

**Found by** the model that fixed [clips of late sources](clip-gives-up-on-late-source.md).

**Cause.** A clip waits for as long as new segments are listed. A channel that had yet to list its first showed no progress.

**Fix.** The origin's 404 for a range says when only the source's lateness keeps the channel off air. The clip waits for as long as it gets that answer.

**Cost.** The `clip` command of `1de96a6f` does not know that answer, and gives up on it at once.

**Tests.** `TestAClipWaitsForALateSourcesFirstSegment` and `TestARangeIsToldThatItsChannelStartsLate`
