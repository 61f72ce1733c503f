# After `recover`, the slate of a track that had never been fed changed with its first media

**Found by** the model that fixed [the same without a recovery](early-gap-has-two-bodies.md), and later confirmed by a test. It took the loss of every store's disk.

**Cause.** A recovery takes every track that has begun for fed. Such a track's gap names no format if the record only assumes one.

**Fix.** The archived record's assumed formats count as agreed, so gaps go on naming them.

**Not chosen.** Marking the track as never fed. If the newest record were damaged, an older one could say so wrongly, and `init.mp4` would change.

**Cost.** Those slates keep their format, even if encoders announce another before their first media.

**Test.** `TestAGapOfANeverFedTrackNamesItsFormatAfterARecovery`
