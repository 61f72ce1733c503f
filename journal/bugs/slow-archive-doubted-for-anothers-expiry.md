# A region with a slow bucket refused an ended channel that it had whole, because another region keeps less

**Found by** a model-run test of [the fix that lists an ended channel only on word of each slot](new-archive-lists-deleted.md), which had caused it, in two runs of two. It took 700 ms a read, and more than 16 spans in two windows.

**Cause.** Spans are probed below any region's mark of expiry, 16 at a time, and one that was not reached within 3 s was doubted.

**Fix.** Above the first mark, running out of time is a doubt only if the region's own archive was found to lack some span. On real processes every request got 200, at up to 900 ms a read.

**Cost.** At that speed a first request waits 3 s.

**Test.** `TestASlowArchiveThatHasDeletedNothingIsNotDoubtedForAnothersExpiry`
