# The segments beside a long hole, a dead uplink or the end of two uplinks were lost or silent

**Found by** a model tester, with ffmpeg pushing numbered pictures and sound.

| How it showed | Cause | Fix |
|---|---|---|
| A hole of over 5 s took 75 pictures from the segments on its sides. | It was a plain loss, and only a new time base was padded. | It is an end and a return. If no keyframe follows, the run starts from the one before the hole. |
| A half-open connection left its last segment silent. | The slot was remade once the push had ended, by when its sound counted as stopped. | A stalled lane is remade from its own stream. |
| Two uplinks that ended together lost their last segment. | Each left it to the other. | One that has ended covers nothing. If both end within 0.7 s, the one on air remakes the slot. |
| With parts, two uplinks that began together lost their first segment. Another model tester found that. | Each left the earlier parts to the other. | It pads them unless the other has been given them. |

**Cost.** A segment before a long hole is made only when the hole ends, so it is a late copy.

**Tests.** Those in `transcoder/hole_test.go`.
