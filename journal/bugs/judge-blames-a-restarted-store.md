# The judge can blame a store that was once full, and has restarted (open)

**Found by** a model, in reading what [an earlier fix](judge-counts-no-archive.md) left. No drill has shown it.

**How it shows.** A full store leaves a segment to an archive, gets room again and restarts. The judge's last reading then reports that segment as unsaved, which is a false alarm.

**Cause.** An archive stands in only for a store that says it has given up copies, and a store counts those in memory.

**Not tried.** The store would have to save the count, or the judge to ask every store throughout a run.

**Test.** `TestAStoreStillSaysAfterARestartThatItLeftCopiesToTheArchives` is marked. It shows the store's side.
