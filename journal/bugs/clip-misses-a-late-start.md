# A clip of a match's opening gives up if the source is over 30 s late (open)

**Found by** the model that fixed [clips of late sources](clip-gives-up-on-late-source.md).

**Cause.** A clip waits for as long as new segments are listed. A channel that has yet to list its first shows no progress.

**Not fixed.** The clip could ask the origin for the channel's time. That was not tried.

**Test.** `TestAClipWaitsForALateSourcesFirstSegment` is marked. It fails if the clip waits under 30 s, or a second export fails.
