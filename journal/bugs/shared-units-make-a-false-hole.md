# A shorter reorder delay is taken for a loss if pictures share PES packets (open)

**Found by** a model, in reading what [an earlier fix](feed-false-hole-at-shorter-delay.md) left, and shown in a test. It was not run on real processes.

**How it shows.** A feed has several pictures in each packet, and is spliced to one whose pictures wait less long to be shown. Every site takes the step for a loss, so that slot is a gap.

**Cause.** Only a packet's first picture has a timestamp. The others may be shown at any time, so they do not count as filling the time up to the keyframe.

**Not tried.** Their times would have to be worked out from their order counts.

**Test.** `TestAShorterReorderDelayIsNoHoleIfPicturesShareUnits` is marked, for one loss at the change.
