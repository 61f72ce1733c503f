# An export was refused after a recovery that had kept all of it

**Found by** a model's reading of the code, and then shown by random histories.

**How it showed.** `apply` said that the control log no longer had the export's revision.

**Cause.** A recovery starts from an image and lays the nodes' shares over it. Any position after the image counted as a fork, whatever the shares had brought back.

**Fix.** `apply` rebuilds the export as it would have been on either side of each recovery. If one has the file's digest, that is its base. [Other exports](export-of-a-lost-revision-refused.md) needed more.

**Not chosen.** Counting every revision up to the shares' as past. The history has no events for those, so the API's changes would look like edits.

**Cost.** Such a file takes up to two replays of the history for each recovery.

**Tests.** `TestAnExportOutlivesARecoveryThatHasRebuiltItsPlan` and `TestConfirmedChangesSurviveAppliesAndRecoveries`.
