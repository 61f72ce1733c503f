# While a region was paused, playlists that only it could serve made those of the own archive answer 503

**Found by** a model-run test of the archive. With 60 viewers asking for ranges that only the paused region still had, 35 of 81 requests for ranges in the own archive were refused. `57fe28e` does the same.

**Cause.** As [with segments](far-rewinds-crowd-out-archive.md): a read of rows kept one of 32 turns while it waited for the other region.

**Fix.** It ends when the region's own archive lacks a span, and starts again with turns of its own. On real processes none of 426 was refused.

**Cost.** The first span that the region lacks is looked for twice.

**Test.** `TestASilentRegionHoldsUpNoManifestThatThisOneHasArchived`
