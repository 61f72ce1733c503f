# A site whose timestamps alone had jumped put its pictures on air 5 s out of place

**Found by** a model-run test of feeds on real processes. It beat two healthy sites for as long as the run lasted, and `status` called its feed placed.

**Cause.** A lone change of under 10 s was taken for a change of that site's delay, so it kept the old anchor. Its copies then came too early for the others to outvote.

**Fix.** Sites [compare the timestamps of the same pictures](../marking-pictures.md). One that differs gets no anchor, whatever has restarted since, and `status` names it.

**Cost.** A hash of each picture, and up to about 160 bytes for each input in a report or a voter's message.

**Tests.** `TestASiteWhoseTimestampsAloneJumpMakesNothingUntilTheyAreRightAgain`, `TestASiteWhoseTimestampsAloneStepIsFoundOut` and `TestSlotsAndBreaksAreThoseOfANaiveModel`.
