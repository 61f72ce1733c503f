# A short loss of sound started the backup's own break over the primary's pictures

**Found by** a model-run test of [the fix that fills such a loss](short-loss-of-sound-not-filled.md), which caused it.
The primary lost 0.1 s of sound, and the backup had a break of its own due in that slot. The break was listed for all its 20 s, over the primary's programme.

**Cause.** Stores take any filled slot for a drop-out, in which the primary may have lost the same cue. Only the encoder knows that it lost nothing but sound.

**Fix.** If the backup starts a break in such a slot, and the primary has none within 2 s of it, the primary takes the slot back.

**Not chosen.** Telling the stores why a slot was filled. They would have to save that with its outcome, which changes a stored format.

**Cost.** That slot lacks its sound, as it did in `1de96a6f`.

**Test.** `TestALossOfSoundStartsNoBreakOfTheBackupsOwn` also checks that the slot is still filled if both inputs have the break.

**Since replaced.** [Only the active input's cues count](../one-input-at-a-time.md) now.
