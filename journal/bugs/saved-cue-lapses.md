# After an outage of over half an hour, a saved cue starts no break (open)

**Found by** the model that made [cues outlast a restart](saved-cue-dropped-at-restart.md). The recording then lacks that break.

**Cause.** Its cancel may have come while the store was away, and peers keep a cancel for only an hour.

**Not fixed.** Stores would have to keep and accept signals for as long as their slots are undecided. That was not tried.

**Test.** `TestASavedCueStartsItsBreakAfterALongOutage` is marked. It fails if a quarter of an hour loses the break.
