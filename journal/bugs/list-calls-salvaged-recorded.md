# `archive list` called a salvaged segment recorded

**Found by** a model-run test of freeing and expiry, on real processes.

**How it showed.** The segment answered 503, and its second was listed as `recorded`.

**Cause.** The list reads indexes, which say what was published, and not what a track object holds.

**Fix.** Whoever writes a filler first leaves a mark in `_archive/lost/`. The list reads the marked objects, and shows their fillers as `lost`. `repair` adds the marks that are missing.

**Cost.** An empty file for each such object, which is never deleted.

**Test.** `TestTheListShowsASegmentThatWasGivenUpUntilItTurnsUp`
