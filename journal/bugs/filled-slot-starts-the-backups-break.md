# After a loss of packets, a break of the backup's own can run over the primary's programme (open)

**Found by** a model-run test of feeds on real processes. [The fix for a loss of sound alone](lost-sound-airs-the-backups-break.md) left it.

**How it shows.** The primary loses 0.2 s at every site, and the backup fills that slot. The backup has a break of its own, which is due in the slot. It is listed for all its 20 s, though the primary is back with the next slot.

**Cause.** Stores take the whole of a filled slot for a drop-out, in which the primary may have lost the same cue. They do so even if the backup's cue was sent after the primary was whole again, and nothing ends the break with the fill.

**Why it is no limit.** If the backup's cue falls within the loss, the primary's twin may be lost, and the two cases look alike. Outside the loss they need not, since the encoder knows when it lost packets.

**Not tried.** No fix has been tried. Taking the slot back, as for lost sound, would leave a gap in the pictures. Telling the stores when the loss was would change a stored format.

**Test.** `TestALossOfPicturesStartsNoBreakOfTheBackupsOwn` is marked for one break, at its right start.
