# After a loss, a slot that started at the keyframe had no sound

A model-run test of feeds found it on real processes. With keyframes on the slots' starts, each loss cost a site one more slot of sound than of pictures, and that was a gap if the other sites lacked it too.

**Cause.** A run encoded sound from its keyframe on, and the first 80 ms do not count as whole. It was given earlier sound, and cut that off.

**Fix.** A run encodes sound from 160 ms before its keyframe, where it has that.

**Cost.** None. A feed whose sound begins with its first keyframe is [a bug of its own](opening-slot-lacks-sound.md).

**Test.** `TestASlotThatStartsAtTheKeyframeAfterALossHasItsSound`
