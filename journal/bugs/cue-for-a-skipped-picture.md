# A cue for a picture that a new offset skips starts its break early (open)

**Found by** a model, in reading what [an earlier fix](cue-across-offset-step.md) left, and shown in a test. It was not run on real processes.

**How it shows.** A new `offset` skips some of a feed's pictures, and a cue names one of those. Its break starts before the step, by at most the step's size, and so covers programme.

**Cause.** The cue is placed by the new offset, which puts that picture before the offset's first slot.

**Not tried.** Moving such a cue to the step. A cue is placed anew with each picture, also once the new offset is in use, and there the same rule would move late cues after a jump.

**Test.** `TestACueForAPictureThatAStepSkipsIsPlacedAtTheStep` is marked, for that one place.
