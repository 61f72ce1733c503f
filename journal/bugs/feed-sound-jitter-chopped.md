# A feed whose sound has timestamps that jitter by over 10 ms is published with short drop-outs (open)

**Found by** a model-run test of real feeds, with synthetic jitter of 11 ms either way: 290 ms of drop-outs in 10 s.

**Cause.** ffmpeg pads or trims the sound whenever a timestamp is over 10 ms from where it has got to.

**Not fixed.** A wider margin would leave a site out of step with the others after one lost frame. It has not been tried to give ffmpeg the times that `SoundMeter` counts,
in place of the feed's. Sites would then have to agree on where such a count starts.

**Test.** `TestJitterInAFeedsTimestampsLeavesItsSoundWhole`, marked as expected to fail.
