# Damage that a site could not see aired if no second good site spoke within `repair_after`

**Found by** the simulator, and by a model's check of the manual's limits.

**Cause.** A copy with nothing against it was seconded after `repair_after`, though no other site had confirmed its payload. A site near the head end is often that far ahead, so each new burst there aired.
So did damage at one site while a second was blank.

**Fix.** A payload that only one site has stated awaits a second for up to a segment, from sites that have lately stated evidence and are not suspected of having died.

**What failed.** Waiting as long on overloaded stores made 2 of 4,500 seeds late. They [now wait as long](overload-cuts-the-check-short.md).

**Cost.** A channel with evidence is as late as its second good site, up to a segment.

**Tests.** `TestDamageAtASiteThatIsFarAheadDoesNotAir` and `TestTheOnlyGoodCopyAirsThoughItIsTheLast`. The simulator's judge no longer excuses damage when sites finish far apart.

At first the wait was also for sites whose encoders had died, so the slot after the death of two was listed 2 s late. `TestSitesAreLostInTurnAndReturnWithAnotherFFmpeg` found that.
It now ends when a site says that its encoder is not delivering (`TestALoneCopyDoesNotWaitForTheEvidenceOfDeadEncoders`).
