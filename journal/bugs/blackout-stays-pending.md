# Blackouts stayed pending, and a late one raised no alarm

**Found by** a model-run test of a match day.

**Cause.** One outside its channel was accepted, and stores stopped reporting once the end was sealed.

**Fix.** It is refused or listed as cancelled, and stores report after the end. The first try still required a seat on the last voter set, which after an end has no members. A late one is an alarm.

**Cost.** Putting a match off needs its blackouts moved too.

**Test.** `TestABlackoutThatCanHideNothingIsRefusedOrCancelled`, `TestABlackoutInAMatchsLastSegmentIsReported`.
