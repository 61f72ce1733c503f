# Copied tracks, presets and their cost

**Problem.** Every event was encoded three times with `veryfast` and `zerolatency`. A trial found that `medium` gave the same quality in 30% fewer bits, that nothing could be passed through, and that a ladder booked at 1.7 cores needed 5.3.

## Getting a sender's keyframes onto the slots

| Option | Why not, or why |
|---|---|
| The gateway holds the push back until its keyframes meet the slots | It adds a second of delay on average, needs the channel's epoch and a good clock, and does nothing for other feeds. |
| Each encoder shifts the voters' anchor by itself | Sites that joined at different keyframes could differ, and the stores' idea of the source's time would be wrong by the shift. |
| **The voters round the anchor to whole segments** | Chosen. They already put one picture on the grid. For a channel that copies, that picture is the time base's first keyframe and the grid is the segments'. No message changes. |

A correction of drift is then a whole segment, since half a second would round to nothing and be proposed for ever.

## Who repacks

A copier of our own would need no process, but would repeat what a run does: owing slots, early anchors, the backup's fills, and replay from disk. As one more output of the lane's ffmpeg it gets all that, and an init segment for H.264 and HEVC alike.
Only placing differs. Encoded frames are counted, and copied ones go by their times.

Making a missing picture's neighbour last twice as long was rejected, since a segment has exactly its grid's frames everywhere else. [Such a segment is encoded](bugs/missing-picture-costs-a-copied-segment.md).

## Presets

`medium` looks 40 frames ahead, which is 1.6 s at 25 Hz. The look ahead is held to 0.7 s. On two generated clips of 720p30 at 1,500 kbit/s, with x264 run by hand and a keyframe every 2 s:

| Settings | A noisy zoom | A moving test card |
|---|---|---|
| No preset | 1,610 kbit/s, 32.72 dB | 1,568 kbit/s, 36.93 dB |
| `medium` | 1,529 kbit/s, 33.83 dB | 1,551 kbit/s, 37.55 dB |
| `medium`, 21 frames ahead | 1,509 kbit/s, 33.74 dB | 1,547 kbit/s, 37.54 dB |

No real footage was at hand.

When one ffmpeg takes over from another in an open group, the old one is given the keyframe to decode the pictures before it, and its last frame is dropped. With B-frames that frame is one that others are predicted from.
So the keyframe is stamped with the time of the last of those, by which a filter knows it and keeps it from the encoder. At first it replaced that picture, and so was shown early.

## Cost

Cores for 1080p60, by ffmpeg 5.1's processor time, on a test card with noise:

| Work | Cores |
|---|---|
| Decoding 10 and 20 Mbit/s | 0.4 and 0.75 |
| Encoding with no preset, beyond that | 1.3 |
| `ultrafast`, `superfast`, `veryfast`, `faster` | 0.6, 1.3, 1.9, 2.8 |
| `fast`, `medium`, `slow` | 3.4, 4.2, 5.9 |
| HEVC with no preset, and with `medium` | 4.4 and 9.6 |
| A ladder of five with no preset, in all | 3.8 |

The estimate for that ladder is now 4.4, between this and the trial's 5.3. It had left out decoding and scaling.
