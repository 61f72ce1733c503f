# After a small step back, later losses aired as frozen pictures

**Found by** a model-run test of feeds on real processes. A feed with no B-frames stepped back by 0.6 s once. Later segments had 13 repeats of one picture.

**Cause.** Decode times are supplied for a feed that has none, by holding as many pictures as it reorders. Each picture that the step repeated passed for a B-frame, and lengthened that queue for good. A loss then showed only after ffmpeg had hidden it.

**Fix.** A picture counts as reordered only if the pictures before it have left a place for it. Any other that comes late is a step, and empties the queue.

**Not chosen.** Shortening the queue at each keyframe. A feed that uses B-frames only now and then would lose a slot each time that they came back.

**Cost.** None known.

**Tests.** `TestAStepBackIsNotTakenForReordering`.
