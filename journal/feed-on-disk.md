# A feed is kept until it is on air

**The problem.** A feed existed only in memory until it was encoded. Three bounds kept that memory small, and each lost media that every site had received:
3 minutes or 120 MB of waiting for an anchor, and 90 s for an ffmpeg that was behind. So did a restart, a second jump, and a stall of over 2 s. Marked tests showed the first three.

**The rule now.** Input that a site has received is on air, in a late copy, or in a file that `status` names.

## The design

- Each input's bytes are cut into pieces of 2 s. A piece is forgotten when this site has made its slots, or the store says that they aired. Encoders ask that in their progress reports, since a store spoke only of pending slots.
- A piece is written to disk once one of its slots is a segment overdue, or after 12 s. So is one that has no anchor while stores are away, at once. A healthy feed writes nothing.
- Slots that the live runs could not take are *owed*. A *replay* makes 10 s of them at a time, through a second instance of the ordinary feed code, with fixed anchors. Owed slots are pending, so stores wait for them.
- A piece of a gap that nothing can make stays as plain MPEG-TS, with the pieces back to a keyframe.
- After a restart, pieces belong to the present time base if the timestamps have advanced as the clock has, to within a second. That is the test that a running encoder applies across a silence.

## Options

| Option | Why not |
|---|---|
| Write every byte, and delete it when it has aired | It is simpler, but makes every feed a steady disk load for the sake of rare faults. Not built. |
| Keep the delay line, with its units' bytes on disk | Handling a unit needs its bytes, and the old backlog handled all of them in one step under the lock. It also does nothing for a starved ffmpeg, or a restart. Not built. |
| Save demultiplexed units, so that files start at keyframes | It would lose damaged pictures, cues and other programmes, which is what an operator wants from a gap's file. Not built. |
| Replay every slot that was not made | Most are short because packets were lost. Each would cost an ffmpeg and delay its gap. So only slots that were put off are owed. |
| Place the time between two jumps by its arrival | No two sites would agree on that anchor, and a wrong one airs media out of place. It stays in files. |
| For a stall, leave ffmpeg running | It holds the last frames of slots that came whole until its input ends. So the run is cut as before, and another starts from the past. |

## What went wrong on the way

- The keyframe that follows a jump is known only when the next picture starts, so its bytes lie in the piece before. A replay reads that piece too, and starts no run in it.
- The uploader gave up any segment older than `keep` that was not yet durable, which is every segment of a long replay. That wait now counts from when it was made.
- Replays first went oldest first. With real processes on a busy machine, after two stores had been down for 54 s across a jump, live resumed in 10 to 11 s, since it waits for its window. With the window first it took under 8 s, in one run.
- An ffmpeg that ended at a damaged picture took its whole backlog with it. The slots after the damaged one are now owed again.
- The property test kept needless files in 10 of 150 seeds. In five, a burst had put 20 s into one piece, or the test's margin was too tight. In five, pieces from before a hole passed for the lead-in of those after it. No seed lost a picture.

## Rules deleted, and cost

Gone are `transcoder/backlog.go` with its runs that waited their turn, `LongestBehind`, `mostBacklogs`, and the delay line's second length. The 3 minutes became 12 hours, which is the reach of 33-bit timestamps and loses no file.
The 120 MB now bounds only a cache. Two waits went, and one came: a replay that gives nothing for `MaxBehind` is tried again later.

The product is about 1,500 lines longer, because nothing kept input before: over a third is the folder and how `status` names it. A feed also takes about 8 s more of its bytes in memory. Neither that nor the processor time was measured at scale.

## What is left

- A crash loses what was not yet written: up to 2 s while stores are away, and otherwise up to two segments.
- Owed slots that an encoder has not made when its channel moves to another are only in files.
- A change of picture size in an open group still costs its segment. The pictures that lead the keyframe refer to some of another size, so they do not decode. The input is in a file.
- Nothing turns a file into a late copy.

**Test.** `TestInputIsOnAirOrInANamedFile` plays random jumps, restarts, starvation, hold-ups and outages. `-input-seeds 150` passes.

## A second reading

A model read the change, and tried it on real processes. With one encoder's folder full, one's read-only and one's removed, live stayed on time and `status` said why. 100 fresh seeds of the test passed. It found and fixed these faults:

- **A move lost input.** The former encoder forgot its last segment or two, which were gaps if no other site had the feed. Keeping them always would leave files at every move. So it writes them, and asks the stores for up to 10 s. Its release can come that much later.
- **A hung disk took memory without limit, and raised no alarm.** Both were left to the goroutine that the disk held up.
- **A crash lost 14 s behind a slow ffmpeg,** which was no bound, since the encoder knew that it was behind. Two segments remain. To lose less, every healthy feed would have to be written.
- `status` named the wrong file as the oldest, since pieces were listed as they were saved. A folder that was removed stayed missing until a restart.

At 20 Mbit/s, 182 MB waited for an anchor, and only the slot of the jump was a gap. With a backup input, a wait of 50 s left no gap and no file.
After two stores were down for 54 s across a jump, live resumed in 9.3 s, and in 18.3 s with `c35a30af`. A feed with no jump took 2.3 s with both. Each is one run on a busy machine.

With 128x72 pictures, the same outage and jump took 4.1 and 4.4 s, and 6.4 s at 640x360, with the whole cluster on four cores that other runs shared. A run with a shorter outage showed where the time goes.
The anchor came after 0.6 s and the live slots after 2.1 s. Live resumed at 3.6 s, when the last of the ten slots before them had been replayed: a short window needs the lead track's whole window decided, and here that must first be encoded.
Deciding those slots as skipped before they have copies would remove the wait. That is not built.

It only narrowed [the splice's bug](bugs/splice-after-a-full-packet.md).
