# A shorter reorder delay was taken for a loss if pictures shared PES packets

**Found by** a model, in reading what [an earlier fix](feed-false-hole-at-shorter-delay.md) left, and shown in a test. It was not run on real processes.

**How it shows.** A feed has several pictures in each packet, and is spliced to one whose pictures wait less long to be shown. Every site takes the step for a loss, so that slot is a gap.

**Cause.** Only a packet's first picture has a timestamp. The others may be shown at any time, so they do not count as filling the time up to the keyframe.

**Fix.** Each is placed by how far its order count is from that of the last picture with a timestamp, and then fills the time as any other does.

**Cost.** None known. A picture whose count cannot be read, or that follows a repeated field in its packet, is not placed, so the step is judged as before.

**Tests.** `TestAShorterReorderDelayIsNoHoleIfPicturesShareUnits` also loses each of the last pictures in turn. It is of MPEG-2. `TestEachPictureOfAUnitHasItsNumberAndItsRepeats` reads all three codecs.
