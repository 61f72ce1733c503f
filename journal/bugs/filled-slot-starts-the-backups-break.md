# After a loss of packets, a break of the backup's own could run over the primary's programme

**Found by** a model-run test of feeds on real processes. [The fix for a loss of sound alone](lost-sound-airs-the-backups-break.md) left it.

**How it shows.** The primary loses 0.2 s at every site, and the backup fills that slot. The backup has a break of its own, which is due in the slot. It is listed for all its 20 s, though the primary is back with the next slot.

**Cause.** Stores take the whole of a filled slot for a drop-out, in which the primary may have lost the same cue. They do so even if the backup's cue was sent after the primary was whole again, and nothing ends the break with the fill.

**Fix.** [Only the active input's cues count](../one-input-at-a-time.md), so filling a slot starts no break.

**Test.** `TestALossOfPicturesStartsNoBreakOfTheBackupsOwn`, and seed 134 of `TestSlotsAndBreaksAreThoseOfANaiveModel`, fail without the fix.
