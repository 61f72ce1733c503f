# Regions with a short retention deleted what one with a long retention had missed

**Found by** a model that read `docs/disks.md`, and shown in `reconcile`'s unit rig.

**How it showed.** With retentions of 30 days, 1 day and 1 day, the first region is down for 25 hours. The stores free what it misses, since two regions have it, and both of those then delete it.

**Cause.** Stores count all retentions of a day or more as equal, and each archive deleted by its own retention alone.

**Fix.** Before it deletes a span that another region still wants, an archive reads that region's index of the span, and lists its late copies if it has any itself. Until they are there, the span stays, and `status` names the region.

**Not chosen.** To go by the catalog's reach of the other region, which needs no request. It leaves out archived channels and late copies, so a region that is back would have passed for whole before it had copied a match that ended while it was away.
It also outlasts a restored backup, and one stuck channel holds it back for all.

**Cost.** A few small reads for each span that is deleted, in each region that keeps it longer, and none if retentions are equal. An archive that is full cannot make room while such a region is down.

**Tests.** `TestNoRegionDeletesWhatOneThatKeepsLongerHasMissed` and `TestASpanStaysUntilTheRegionThatKeepsItLongerHasIt`. `TestNothingThatTheGuardsPermitLosesASegment` and the archive simulator's judge now check each deletion.
Tests that had one region delete beside others that never ran now leave those out of the plan.
