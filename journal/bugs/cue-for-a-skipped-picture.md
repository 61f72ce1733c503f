# A cue for a picture that a new offset skips started its break early

**Found by** a model, in reading what [an earlier fix](cue-across-offset-step.md) left, and shown in a test. It was not run on real processes.

**How it shows.** A new `offset` skips some of a feed's pictures, and a cue names one of those. Its break started before the step, by at most the step's size, and so covered programme.

**Cause.** The cue was placed by the new offset, which puts that picture before the offset's first slot.

**Fix.** A picture counts as skipped if the old anchor puts it after the step and the new one before. Its cue is placed at the step. A late cue after a jump stays where it is, since its time base has no earlier anchor.

**Cost.** None.

**Test.** `TestACueForAPictureThatAStepSkipsIsPlacedAtTheStep`.
