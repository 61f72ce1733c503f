# While an old store stood in and a site was down, a short drop-out froze live for 20 s

A model-run test that recorded viewers' answers found it.

**Cause.** The stand-in never said "no copy" until its late successor had, or five minutes had passed.

**Fix.** It says so of a live slot that is overdue, once a later one has media.

**Wrong guesses.** Only ending the wait for the successor. The encoder still told the stand-in that it owed the slot, which the first test left out
and real processes showed.

**Cost.** That slot is a gap, though the site's encoder may have kept it for the late store.

**Test.** `TestAStandInDoesNotHoldUpLiveForItsLateStore`
