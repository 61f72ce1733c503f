# A track that the active input had lost was a gap for five segments, though the other input had it

**Found by** a model's reading of [an earlier fix](lossy-primary-shuts-out-the-backup.md), which called it a cost.

**Cause.** The other input fills only slots of which the active one makes no track, and that went on making its pictures until the voters switched.

**Fix.** An input that has been on air makes nothing while the other has all its tracks and more. A site that alone lacks the track then offers the other input, which ranks last.

**Cost.** A loss of sound for 2 s now shows the backup's pictures too.

**Tests.** `TestNoSlotIsLostWhileOnlyTheBackupHasSound` fails without the fix. `TestATrackThatThePrimaryStopsCarryingHasNoGap` is no longer marked.
