# The ingest script could leave a child behind, which kept the feed's port

**Found by** a run of CI, in which a test of the script hung until the orphan, an `ffprobe`, was ended by its id.

**Cause.** The script started a child first, and then the guard that ends the child when the script dies. The test kills the script just as it begins to wait for a silent feed, and once hit that moment.

**Fix.** The guard starts first, and the child gives it its own id before it does anything else. It costs nothing.

**Since then.** The script no longer takes a feed, so its tests of that have gone.
