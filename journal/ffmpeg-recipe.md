# An ffmpeg recipe that does not hide a loss

## The problem

A store can tell only whether a copy has every frame. The first recipe left ffmpeg at its defaults, which fill a hole
with repeats of the last picture. On a real feed, a 300 ms loss at the preferred site gave a copy that looked complete,
and its frozen frames were published in place of two good copies. The tests had not seen it because they used a test
pattern, which loses nothing.

ffmpeg hides a loss in four places, and each needed its own answer.

| Where | Answer |
|---|---|
| The output repeats frames to keep its rate | `-fps_mode passthrough`. The last frame before the hole gets a long duration, and the slot is short. |
| The decoder guesses at pictures whose references were lost, up to the feed's next keyframe. That can be in the next slot, which then has every frame. | A `select` filter with one bit of state: on at a keyframe, off at a step in the timestamps. |
| Sound must be padded to keep AAC frames on the epoch's grid, and padding is silence that looks whole | A third channel of ones goes through the padding. Frames in which it is not all ones are dropped again. |
| After a few losses the decoder stops trusting PTS | `-fflags +igndts`; see below. |

## The fault that only repeated losses showed

With the first three, one run of four in the new test still published a wrong picture: frame 1100 showed 1080. I guessed
that a damaged packet had passed the 4-bit continuity counter, and swept single losses of 1 and 17 datagrams over 60
positions with both versions. None gave a wrong frame, so the guess was wrong.

The test's site had already had one loss. ffmpeg counts how often PTS and DTS each go backwards, and times frames by the
one that has done so less. A loss that takes an IDR makes PTS go back once. From then on frames are timed by DTS, and a
keyframe that was waiting in the decoder when the next loss began comes out with the time of a frame after the hole.
That turns the `select` filter on again too soon.

A 25 s feed at 50 frames a second with B-frames, 11 losses in each run, 24 runs, every frame's number read back:

| Flags | Loss | Runs with a wrong picture, ffmpeg 5.1 | ffmpeg 9.0 |
|---|---|---|---|
| `discardcorrupt` | 300 ms | 10 (46 pictures) | 10 (46) |
| `discardcorrupt+igndts` | 300 ms | 0 | 0 |
| `discardcorrupt+igndts+nofillin` | 300 ms | 10 (46) | 10 (46) |
| Each of them | One datagram | 0 | 0 |

## Keyframes

`-force_key_frames expr:` counts time from the first frame that is encoded. On a feed nobody knows which that is: it
follows the feed's next keyframe, and may be lost. ffmpeg 9 can force keyframes from frame metadata, and 5.1 cannot. One
form serves both: the first frame is moved back to a known frame of a slot that is over, where it makes a short copy
that nobody needs.

## Left

B-frames that are shown just before a lost reference are passed on, since no step in the timestamps has been seen yet.
They share a slot with the hole unless the lost frame is the first of the next slot.
