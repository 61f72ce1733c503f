# A proxy refused an ended match that the archives had not finished

**Found by** a model-run test that recorded clients' requests under faults. The audit had seen the same answer in 6 of 786 checks.

**How it showed.** The playlist and every segment got 503, "no archive has the end of this recording", from a packager of another group. The owner served them.

**Cause.** `DecidedEnd` always said that an archive had a note of the end. So a proxy took any channel for archived once `retention` had passed.

**Fix.** It returns what it found. A proxy also believes a current record of the plan, and goes by the note only when no member has a quorum.

**What failed.** We took the note to mean that the recording is whole. Our first test showed that it is written while spans are still missing, which led to the second half of the fix.

**Cost.** None that we know of.

**Test.** `TestAChannelHasNoRecordedEndUntilAnArchiveHasNotedIt` and `TestOnlyAnOldRecordOfAnActiveChannelIsDoubted`
