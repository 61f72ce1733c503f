# One adapter for every encoder

## The problem

The first release stored what it was sent, and compared it byte for byte with what its own stand-in would send. Of the
inputs collected from bug reports and recordings of real encoders, most that concern ingest failed: a date in an init
segment, one tick of jitter, sound cut three frames from our boundary, a reconnect within a slot. The upload's state
machine was also written twice, in the store's node and in the simulator, and the two differed.

## Rewrite every upload, as it arrives

| Option | Why not, or why |
|---|---|
| Pass good uploads through, and rewrite the rest | Two paths, and the rare one is the one that breaks. Equal frames would also be unequal bytes at two sites. |
| Buffer a slot, then write it | A second site cannot read it while it is being made, and it costs a copy of every byte. |
| One chunk for each sample | The bytes would not depend on the encoder's chunks at all. But a chunk's header is about 110 bytes, and a frame of 64 kbit/s sound is 170. |
| **One chunk for each run of a fragment that lies in a slot** | The header is written from the `moof`, and samples go on from the request's own buffer. |

The stand-in's output is a fixed point of this, which its tests check. So is the adapter's own, which is what lets one
store pass a slot on to another. A finer grid gives low-latency parts with no other change, and another kind of track
needs only its own way to place a sample.

A header that is already written promises samples that a broken request may never bring. Rolling the log and the hash
back was one answer. Instead the copy remembers each frame's size and a CRC of the bytes that it has, so any request can
carry on from the middle of a sample once what it repeats has matched. That also removed the question of who owns a
copy: after a break, the old request usually still looks alive.

A random test of orders and breaks found one loss in the first version. A resend of a slot's first request replaced
the copy, and with it the parked runs that the copy had taken in. Both copies now stay, and the longer is used if it
starts with the shorter.

## Time: keep what the encoder presents

Our first thought was to shift every slot so that its first picture is presented at its `tfdt`. The recordings ruled that
out. One encoder presents sound 40 ms late and pictures on time; another presents pictures 80 ms late. Shifting one
track puts it out of step, and shifting all needs state across tracks and sites, in fractions of a frame of sound. So
presentation times are kept, the delay is written into the canonical init segment, and the manifests state it.

Pictures are judged by presentation times, not decode times. With B-frames, a loss at the end of one slot leaves its hole
in the decode times of the next, which has every frame.

A keyframe two frames late may be a late encoder, a cut in the scene, or a restart after a loss. Taking every one as a
slot's start would publish an encoder whose keyframes had slipped, and skip two frames at each switch of site. So a
lateness is proven by a complete copy, and after that gives way only where the pictures break off.

Sound goes to the nearest frame of the grid, so at most half a frame out of step. Priming of 2,112 samples makes that
necessary. Sound that lies midway would flip with one tick of jitter, so the distance is remembered.

## Init segments that cannot be crossed

Fixing a track's codec by the first init segment lets one wrong encoder hold it for good. Fixing it by the cluster file
needs a new key that every user would have to get right. Instead what is on air is the reference, and two sites that
agree outrank it. With real processes, a mono encoder that starts first is published alone, refused once the other two
sites send stereo, and leaves no gap.

## Speaking for the encoder

The time is the leading track's. A track owes all from its newest slot on, until that slot is overdue at the track's own pace.
The simulator, with encoders that state nothing, found three wrong guesses, each in about one seed in 1,000:

- Every upload was shown to the clock. Retries of a refused slot then broke the run that bears out a jump, for 10 s and more.
- A short copy that had waited for its frames was taken for a trailing track or a source that was behind, and put the next gap off.
- A track that had not been heard owed every recent slot, counted from the first upload and not from the store's start.

## Cost

`bench/ingest -cores 2`, the first release and this one in turn, on a 32-vCPU machine with load averages from 130 to 220.
Cells are segments per CPU-second of one store, as the median (range) of three runs. The figures cover the whole store,
so they include every other change since that release.

| Segment | First release | Now | Ratio |
|---|---|---|---|
| 4 KiB, `-channels 100` | 3,571 (3,478–3,834) | 2,913 (2,850–3,109) | 0.82 |
| 700 KiB, `-channels 20 -slots 12` | 774 (750–852) | 537 (524–543) | 0.69 |

`go test ./internal/ingest -bench Slot` has the adapter alone, beside hashing the same bytes:

| Segment of 59 frames | Hashing | Adapter, with hashing |
|---|---|---|
| 4 KiB | 4.0 µs | 24.7 µs |
| 700 KiB | 542 µs (517–603) | 619 µs (570–714) |

At 700 KiB a segment costs a store 570 µs more than it did, and hashing alone is about that: a digest is now SHA-256,
where it was XXH3. The adapter adds about 20 µs to a segment of any size, and a CRC of its bytes. That is a third of the
63 µs lost at 4 KiB. It has not been profiled; each frame takes several 128-bit divisions, which a step from the frame
before could replace. In these runs the stores also fetched from each other 6 to 147 times, where the first release
never did, and wrote 1.47 bytes for each byte at 4 KiB, against 1.17.
