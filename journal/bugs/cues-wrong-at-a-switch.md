# At a switch of input, cancelled breaks aired and announced ones were lost

**Found by** a model-run test of feeds on real processes. A break could also stay open, or air at a time from which it had been moved.

**Cause.** The encoder judged each cue once, by the input that was then to be on air. It did so as the cue left the delay line, and dated it by that moment.

**Fix.** Encoders state both inputs' cues as they arrive, and [stores choose by the input that has the slot](../cues-by-input.md).

**Cost.** The two inputs share a channel's 64 cues. A break that only the primary announces no longer airs over the backup.

**Tests.** `TestTheBreaksAreThoseOfTheInputOnAir` and `TestSlotsAndBreaksAreThoseOfANaiveModel`.
