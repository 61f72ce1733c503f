# A store forgets why its gaps were gaps when it restarts (open)

**Found by** a model that read the manual's limits. The gaps themselves stay as they were.

**Cause.** The gap rule's reason is only in memory.

**Not fixed.** It needs a record in the state log that outlasts the slot's own. That was not tried.

**Test.** `TestAGapsCauseOutlastsARestart` is marked. It fails if the store gives another cause.
