# A store forgot why its gaps were gaps when it restarted

**Found by** a model that read the manual's limits. The gaps themselves stayed as they were.

**Cause.** The gap rule's reason was only in memory.

**Fix.** It is a record of its own in the votes log, written with the outcome. Snapshots keep each track's last 64 runs of gaps, as memory does. An older release skips the record.

**Cost.** About 30 bytes for each gap, and no further sync.

**Test.** `TestAGapsCauseOutlastsARestart`.
