# RTMP aired garbled pictures or silence, and health was `ok`

**Found by** a model tester, with senders that bend FLV's rules.

| The sender | Cause | Fix |
|---|---|---|
| Sends new parameter sets with its pictures | The sequence header's were put before each later keyframe. | The newest set of each kind and id is kept, wherever it came. |
| Stamps B-frames as they are shown | Those times were taken for decode times, so pictures were put on the grid out of order. | Decode times are worked out, as for MPEG-TS that has none. |
| Has a message for each slice | Each was made a picture. | A later slice with the same time goes on with its picture. |
| Leaves ADTS headers on its AAC | The frames were dropped, or given a second header. | They pass as they are. |

**Cost.** Each keyframe repeats up to 64 sets, for which the sender is charged.

**Tests.** `TestEachKeyframeHasTheNewestSetsHoweverTheyCame`, `TestPicturesThatAreStampedAsShownKeepTheirFrames` and `TestSoundIsPassedOnWithOneADTSHeader`.
