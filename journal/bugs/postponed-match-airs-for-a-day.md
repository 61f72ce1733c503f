# A match that aired though it had been postponed took the later booking's end

**Found by** a model-run test on real processes, with the control members cut off from a group.

**How it showed.** A match of 40 s was put off by a day, and its stores aired it without hearing of that. The plan [went back](late-change-halts-a-match.md) to today's start with tomorrow's end.

**Cause.** Going back always kept the later end, so that an extension would not be lost.

**Fix.** It keeps the later end only if the later booking starts before the one that aired ends.

**Cost.** None at run time. Tomorrow's match must be booked again, as the history shows.

**Test.** `TestAMatchThatAiredThoughItWasPostponedKeepsItsOwnEnd`
