# Slow readers took a packager past its stated memory, and start-over on every channel got reloads refused

Model-run tests used 2,400 slow viewers under TLS, and followed 400 channels from three hours back.

**Cause.** Unsent bodies were not counted under TLS. The rows of all matches did not fit in their cache, so indexes were read over
and over.

**Fix.** Every server counts unsent bodies, and cuts off the slowest viewers. Rows are folded, so a match weighs by its gaps. A
range under a track's first init segment takes that from memory.

**Cost.** Not measured.

**Test.** `TestSlowViewersKeepBoundedMemory`, `TestManyChannelsWatchedFromHoursBackCostInProportion`,
`TestARangeUnderAFirstInitSegmentThatIsKnownNeedsNoArchivedOne`
