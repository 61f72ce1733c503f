# The judge could blame a store that was once full, and had restarted

**Found by** a model, in reading what [an earlier fix](judge-counts-no-archive.md) left. No drill has shown it.

**How it showed.** A full store left a segment to an archive, got room again and restarted. The judge's last reading then reported that segment as unsaved, which was a false alarm.

**Cause.** An archive stands in only for a store that says it has given up copies, and a store counted those in memory.

**Fix.** Once the version gate is open, the store saves the count in the write that drops the copy. That alone would excuse it for life, so the judge reads the count as it begins, and accepts only a change since.
A store that is down at that moment is asked until it answers. At first it was taken to have left none, so that its whole past excused it.

**Not chosen.** Having the judge ask throughout a run, which would miss a store that restarts between two questions.

**Tests.** `TestAStoreStillSaysAfterARestartThatItLeftCopiesToTheArchives` and `TestOnlyCopiesThatAStoreLeavesToArchivesDuringTheWatchExcuseIt`
