# Early subtitles that a store said it held were lost when it restarted

**Found by** a model-run test of feeds on real processes. Viewers got empty segments.

**Cause.** Only a list in memory knew of their copies.

**Fix.** They are saved as a partial upload before the answer, and each new incarnation of the store makes their copies again.

**Cost.** One synced file for each early slot.

**Tests.** `TestSubtitlesThatAreHeldOutlastARestart`.
