# A split playlist's segment can exceed its target duration

**Found by** a model tester: 4.68 s under a target of 4, with segments of 2.4 s.

**Cause.** The target was the rounded length, doubled.

**Fix.** It is at least the doubled length, rounded. A playlist whose last slot is from before version 6 keeps its target.

**Cost.** With such lengths, players stay 3 s further behind, and a live playlist's target rises once, as the version gate opens.

**Test.** `TestTheTargetDurationCoversTwoSlots`.
