# A store that was away for longer than `retention` dropped the only copies of segments that it had confirmed

**Found by** a model-run test of the core, on real processes.

**How it showed.** The only fed site was cut off for 70 s, with a retention of 30 s. Its encoder got 200 throughout, and the other sites listed gaps. After the heal, a clip had 52 of 80 segments, and `status` named no loss.
An encoder whose `keep` is longer than the retention had its copies of such gaps refused.

**Cause.** Outcomes go with the low watermark, and nothing else said that a slot had been a gap. The returning store raised its watermark on its peers' word or the archives', and freed its undecided copies.

**Fix.** Each track remembers which slots below the watermark were gaps, and tells a peer before it tells it of the watermark. The peer keeps what it has of those as late copies. It no longer raises its own watermark past an undecided copy.
Lockstep's encoders may fill such a gap at any age. The record and the message are new, and wait for the version gate.

A copy that comes later still is [a bug of its own](late-copy-comes-too-late.md).

**Not chosen.** Holding the watermark back while a site is away, which would keep every outcome and delay every move. Keeping every undecided copy, most of which are of published slots.

**Cost.** Up to 512 runs of gaps for each track, on disk and with each watermark that goes to a store.

**Tests.** `TestASiteThatWasAwayForLongerThanTheRetentionKeepsItsCopiesOfGaps`, `TestAnEncoderThatKeepsForLongerThanTheRetentionFillsOldGaps`
and `TestACopyThatIsOlderThanAllRememberedGapsIsLeftToTheArchives`. The finder's case had 80 of 80 in one run.
