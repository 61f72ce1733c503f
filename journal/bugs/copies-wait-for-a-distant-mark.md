# After a long backlog, a store kept expired copies until a much later slot had expired too

**Found by** seed 10 of `TestARecoveryKeepsWhatAnAbsentWitnessKnows`, which failed whenever it began a few milliseconds later.

**Cause.** Copies went as the low watermark passed them, and that can rest only on a point that an archive has reported. An archive that works off a backlog reports points that are far apart.

**Fix.** Whole spans that have expired and are in two archives are freed wherever the watermark stands. Their outcomes stay until it passes.

**Test.** `TestExpiredCopiesGoThoughTheArchivesFirstMarkHasNotExpired`. The seed's judge no longer has an excuse, and so shows [another bug](backlog-shares-a-live-file.md).
