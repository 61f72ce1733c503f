# Continuity counters that restart from other than 0 make gaps (open)

**Found by** a model tester, on real processes. A stitcher put an advertisement of 2 s into a feed. Timestamps went on, but counters started from 9 at both ends, with no flag. Nothing was missing, and 4 of 8 segments were gaps.

**Cause.** The demuxer believes a jump of a counter only if it is signalled, or goes to 0. Any other is a loss at every site, up to the next keyframe.

**Not tried.** Treating any jump between two whole units as one to 0 is treated, since their timestamps show whether a unit is missing.

**Test.** `TestACounterThatRestartsBetweenWholeUnitsIsNoLoss` is marked.
