# After an upgrade, a region deleted nothing for a day

A model-run upgrade of a real `01d3ce3` cluster found it. After `control confirm`, one region stayed degraded with "found recordings that the catalog did not know".
An archive that is sized for its retention could have filled.

**Cause.** The key `blind` in `claim.json` now says that the archive had old recordings when it was claimed. `01d3ce3` also set it on an empty archive
if no other region answered, which is usual at a cluster's first start. It then spared only what had already outlived the retention, and only for a day.

**Fix.** The import spares a region only if its claim is less than a day old, and a channel had outlived its retention by then.
A claim of an archive with old recordings names no first retention, so the import gives the plan's retention a whole notice in any case.

**Test.** `TestAnImportSparesABlindClaimOnlyIfTheReleaseBeforeStillDid`
