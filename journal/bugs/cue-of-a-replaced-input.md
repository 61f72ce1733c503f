# After an input was changed, the old programme's break aired over the new one

**Found by** a model-run test of feeds on real processes.

**Cause.** A signal names only the primary or the backup, and nothing withdrew those of the feed before.

**Fix.** Once the new feed has an anchor, the encoder withdraws the old one's cues for its slots. They stand if the programme and its timestamps are the same, and a site that alone gets another programme has no anchor.

**Cost.** One more field in a signal. A break that has begun runs on.

**Tests.** `TestABreakDoesNotOutliveItsProgrammeWhenTheInputIsChanged` and `TestOneSitesChangeOfInputWithdrawsNoBreak`.
