# A protected channel's `init.mp4` answered 410 on air

**Found by** a model-run test of content protection.

**Cause.** Its key was read from the channel's first slot.

**Fix.** The newest record serves if keys never change, and otherwise the track's own first slot.

**Cost.** With rotation it expires with its key.

**Test.** `TestTheFirstInitSegmentOutlastsTheFirstSlotIfKeysNeverChange`.
