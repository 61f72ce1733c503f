# An encoder's crash loses up to two segments of input (open)

**Found by** a model, in reading [what keeping a feed on disk left](../feed-on-disk.md#what-is-left).

**Cause.** Input is written to disk only once its segment is a segment overdue, so that a healthy feed writes nothing. What is newer is in memory alone. It is a gap if no other site has it, as after a power cut of all three.

**Not tried.** Writing every byte, and deleting it once it has aired. That makes each feed a steady load on the disk.

**Tests.** `TestACrashOfEveryEncoderLosesNoInputThatIsASegmentOld` is marked. `TestACrashWhileFFmpegIsBehindLosesAtMostTwoSegments` holds the bound.
