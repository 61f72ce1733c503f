# The backup did not fill a loss that came just before a keyframe

**Found by** a model-run test of feeds. The primary lost the last picture before a keyframe at every site, and 2 of 4 such segments were gaps beside a whole backup. Bursts and busy processors made it likelier.

**Causes.** A fill opened only at a tick that found the primary with no run. If the loss and the keyframe came between two ticks, new runs were there already.
The test then showed a second cause. If that keyframe starts a slot, the primary makes the slot's pictures, but has too little sound from before it to make its sound.

**Fix.** A fill also opens just before a keyframe starts new runs. While sound has not been heard for 0.2 s since the loss, a slot that starts within half a second of the keyframe is left to the backup too.

**Cost.** The backup sometimes airs for one more segment.

**Test.** `TestTheBackupFillsThoughALossAndTheNextKeyframeComeBetweenTwoTicks`
