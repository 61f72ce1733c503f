# An archived channel whose last window was in no archive played none of its recording

**Found by** a model, on real processes, after it put back [a fork's channel](fork-loses-a-recording.md) whose last 19 s no region had archived.

**How it showed.** Every manifest answered 503, even for a range that both archives had whole.

**Cause.** A packager answered for an archived channel only once it had listed its last window, or found that expired.

**Fix.** If no region has that window, ranges are answered from the archives all the same. The live manifests answer 503 with the cause, and the packager keeps looking, since an archive may be restored.

**Test.** `TestARecordingPlaysThoughNoArchiveHasItsLastWindow`.
