# A booking that is committed after its end is archived with no slots, and reported as lost

**Found by** the audit's check `wrong-end`. A match of 12 s was booked as the control log lost its quorum, and the entry was committed two minutes later. An earlier audit had a finding with the same answer, which was not traced.

**How it shows.** The match never aired, so no media is lost. But its recording answers 503, where it should list gaps, and packagers log that its slots are in no store or region.

**Cause.** The leader archives an ended channel once the catalog shows that the archives have passed its end, unless a store says that it keeps some of it.
The archives had passed it before anyone knew of it, and it was archived before its stores had decided a slot.

**Fix.** A store that has yet to hear of a channel answers as one does that has lost its disk, but the log records whether stores have ever decided a channel's end.
Without that, a channel which no store knows stays active for the day that silent stores get.

**Cost.** A match whose stores all lost their disks before its end, and never learn of it again, is archived a day later.

**Test.** `TestAMatchThatNoStoreHasHeardOfIsNotArchived`.
