# Filler was published as programme after a restart of its store, or if a chunk overtook its `styp`

**Found by** a model, in reading what [an earlier fix](filler-in-several-requests.md) left. On real processes a filler segment of two slots came in two requests. If the store was killed between them,
or the second came 0.3 s before the first, the second slot was published.

**Cause.** Only a segment's first chunk says what it is. The store kept that in memory, and judged each chunk as it came. For the same reason programme that overtook the `styp` at the end of filler was dropped.

**Fix.** A track has a remnant of its own: its recent filler, the segments that end that, and what is known of its encoder's habits. It is saved when it changes, before the request is answered, and in a stream as each segment begins.
A chunk waits up to half a segment if frames are missing before it and a `styp` was due among them.

Other segments of programme are left out, or every segment of every track would cost a synced file. [Some cases stay](filler-without-its-styp.md).

**Cost.** A synced file for each request of filler, and a few when an encoder starts. An encoder that sends its init segment in a request of its own before each segment costs two for each.
If a segment's first chunk is lost, the next is half a segment late at that site. Remnants have a version 5, which earlier releases delete. No time was measured.

**Tests.** `TestARestartChangesNothingInWhatIsFiller`, `TestFillerInAStreamOutlastsARestart`, `TestFillerThatIsNotOnRecordIsNotConfirmed`, `TestAChunkThatOvertakesItsStypWaitsForIt`.
`TestProgrammeCostsNoPartialUploads` and `TestChunksWaitOnlyOnceForAStypThatIsLost` bound the costs.
