# Continuity counters that restarted from other than 0 made gaps

**Found by** a model tester, on real processes. A stitcher put an advertisement of 2 s into a feed. Timestamps went on, but counters started from 9 at both ends, with no flag. Nothing was missing, and 4 of 8 segments were gaps.

**Cause.** The demuxer believed a jump of a counter only if it was signalled, or went to 0. Any other was a loss at every site, up to the next keyframe.

**Fix.** It also believes one at the start of a unit whose timestamp goes on from the last with no room for a frame. The unit before must have ended, which is [checked as at any splice](splice-after-a-full-packet.md).

Treating every jump as one to 0 was simpler. But a real loss of whole units would then show only if later code noticed, which it cannot in sound whose frames are not read, and it would not count against a concealed input.

**Cost.** A loss that takes just the end of a picture is now examined, which delays the feed for a moment. Sound in a codec whose frames are not read still has a gap at such a jump.

**Tests.** `TestACounterThatRestartsBetweenWholeUnitsIsNoLoss`. An older test demanded a loss for the very jump of this bug. It now demands one for a jump over a picture, and for one within a picture.
