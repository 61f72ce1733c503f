# Another programme aired while the right one lagged, if a third site had filled the slot from the backup

**Found by** a model-run test of [the fix for a stalled encoder](other-programme-stalls-live.md), which caused it.

**Cause.** Any copy of the right programme ended the wait for a lagging encoder, even one that ranked below the wrong programme's.

**Fix.** Only a copy that ranks first ends it.

**Cost.** None.

**Test.** A case of `TestHowLongTheThirdSiteIsAwaited` fails without the fix. On real processes, the right programme now airs.
