# A test read its recording a second after the last slot, and took it for short

**Found by** `TestALossAtOneSiteOrTwoIsNeverSeen`, once on saturated cores. A model ran it three times on three cores, and it failed in the run that shared them with `test/inputs`.

**Cause.** It asked for the recording 1 s after its end, and counted the slots of the first answer. Until the last is decided, that answer is rightly a playlist that still grows.
In the repeat there was no gap. Each site's ffmpeg was seconds behind, and the stores were waiting for those that still owed the last slots.

**Fix.** The test waits for `EXT-X-ENDLIST`, and fails if that has not come three segments after the end, which is promise 5. The one second was no promise's limit. `TestSitesAreLostInTurnAndReturnWithAnotherFFmpeg` shares this check.

**Cost.** None. It still fails on a machine where every ffmpeg is over 6 s behind.
