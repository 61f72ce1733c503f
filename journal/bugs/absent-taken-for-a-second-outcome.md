# The simulator took an absent track for a second outcome

**Found by** the simulator, in seed 3400023870. Two models read the run apart from each other, and both found the product right.

**How it showed.** A store decided the lead track, which showed that the slot lacks another track, and died before it said so. Its peers decided a gap for that track.
Back again, it answered "absent" 146 ms before it told them the lead's outcome, and the checker reported two outcomes.

**Cause.** The checker's. Absent overrides any vote, and a store enters it with the lead's outcome, before any row can be complete. So no packager can hear the gap.
The checker allowed that only once it had heard the lead's outcome itself.

**Fix.** An Absent that comes first is noted, and the lead's outcome must bear it out. One that comes after the lead's must agree with it, which was not checked for a track that had no outcome yet.
What packagers hear is judged as before.

**Cost.** None. The product is unchanged.

**Tests.** `TestAbsentMayOverrideAGapBeforeTheLeadIsAnnounced`, `TestTheCheckerLetsAnAbsentOverrideAGapUntilTheLeadIsAnnounced` and `TestTheCheckerRefusesAnAbsentThatTheLeadDoesNotBearOut`
