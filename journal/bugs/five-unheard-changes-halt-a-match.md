# Five changes to a booking that its stores did not hear of halted the match

**Found by** a model-run test on real processes, with the control members cut off from a group.

**How it showed.** A start was moved five times, and the group aired the original. After the heal, the match was halted, and what it had published answered 404.

**Cause.** A record kept only [its last four bookings](late-change-halts-a-match.md).

**Fix.** It keeps 32. That only moved the bound, which [has since gone](many-unheard-changes-halt-a-match.md).

**Cost.** The record of a match that is moved often is up to 33 bookings long, until it is archived.

**Test.** `TestThePlanGoesBackOverManyUnheardChanges`
