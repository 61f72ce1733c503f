# Uploads in batches, and less work at a slot's end

## The problem

Every track ends its slot at the same instant, so with many channels the lag is the work left at that instant. Each track's segment was a request of its own. It woke a
goroutine at both ends, waited for two syncs, and was answered alone. With 750 small channels on two cores, half a second was missed while the stores were under half busy.

## The floor

A small track's slot is 11 KB. Flat out, a store spends about 6 µs of it on TLS and the socket, 3 on the digest, 3 on copies and 6 on writing it to a file system in memory.
That is 18 µs, or 0.16 core-ms for a channel-second at three stores. Parsing adds 15 µs and the core 40. Serving four regions is not counted.
The floor at real size is in [store-cost](store-cost.md).

## What was done

| Change | What it gained by itself |
|---|---|
| **Upload streams.** An encoder multiplexes its uploads on a few connections. The store takes what one read brings through three stages: parse, save, answer | See the next table |
| **Three quarters of a small segment go ahead.** An open upload no longer costs a connection. Only the synthetic encoder had held them back | Samples in the first 300 ms after a slot's end fell from 594 to 369, in one profile each. That includes the next two rows, and the first profile also sampled allocations. Reading uploads takes about a third longer in all, since each is touched twice |
| **No digest of a copy that is not needed.** The stager hashes bytes as they leave for the log, and a reserve is known to have lost by its checksum | A third of the digests when encoders differ. Too small to measure apart |
| **Fewer allocations.** Frames' lists are reused, progress reports are not copied, and a checkpoint's buffer is sized at once | These were about a third of all bytes allocated. Too small to measure apart |
| **Garbage is collected between slots' ends** (`base/garbage`) | The collector went from 4.9% of samples to 2.0%, with the row above |

Streams alone, in turn with the commit before, on a 32-core virtual machine that ran nothing else. Encoders differ, and each store has two cores. No slot was bad.
One run of the older build timed out while its host was starved, and is left out.

| | Before | With streams |
|---|---|---|
| 750 small channels: three stores' cores | 2.92, 2.92 | 2.27, 2.27, 2.41 |
| Three encoders' cores | 1.68, 1.59 | 0.97, 1.01, 1.06 |
| Lag with a site lost, ms: median; p99.9 | 830, 674; 1,736, 1,355 | 789, 699, 690; 1,600, 1,306, 1,301 |
| 25 real-size channels: three stores' cores | 1.15, 1.05 | 1.15, 1.05, 1.03 |

Against `01d3ce3`, with all other changes since, [every target is missed](#the-runs-beside-the-last-release). By the medians, small channels cost stores 0.78 times as much, and real-size ones the same.
With a request for each track they cost 1.1 times as much, which is within the runs' spread: what the store has gained in features has used up what was saved elsewhere.
The steady p99.9 nearly halved, but through a site's loss it is still about a second. We did not trace which slots those are.

## What was not done, and why

| Option | Why not |
|---|---|
| One request for each channel's slot | Its tracks would share an answer, so a late one would hold up the rest. A stream also batches across channels |
| One record and one message for a channel's slot | Records already share a sync, and messages an envelope. Coding both is about 3% of a store. The rest of the core's time is each track's own step, which stays as long as tracks are decided one by one |
| Not parsing an upload that is probably not needed | A feed's evidence and cues are in its body, so only the synthetic encoder would gain |
| The receiver's own copy as a reserve, for two writes a byte in place of three | It is one condition in `MayReserve`. The simulator's seeds passed with it, and its lags hardly moved. But the simulator has no disk's bandwidth, and after a sender's death a slot of every such channel must be hashed and written at once. Writes are 2 to 6% of a store's time. It needs a drill on real disks first |
| Small copies as reserves that wait | By arithmetic, asking about each every 20 ms costs a third of what it saves, all of it in the burst |
| Huge pages for the heap | One store with them took 0.31 cores, beside 0.30 and 0.28 without |
| Splitting the core by channel | See below |

## More cores still add nothing

Flat out, 40 of a segment's 103 µs are under the core's lock. So by arithmetic a store takes at most 25,000 small segments a second, which three cores reach.
The benchmark does not get that far. It ends near 11,000 on two cores or eight, while the store uses 1.1 to 1.2. [Waits for the lock](store-ceiling.md) hold it there.
The channels share the clock, the peers' stamps and outboxes, the commit batch, the agenda, the fetch scheduler, the account of media files, loans and late copies.
A split would give each part of the channels its own agenda, records and outboxes, and join those at each sync. That was not built. Until it is, a large host needs several stores.

## Wrong guesses

- **That requests were the lag.** Streams took a fifth off the cost, and almost nothing off the lag. Parsing, the core and the disk were still all in the burst.
- **That one unit for a channel would halve the cost.** That came from a prototype with one track, which also had a sixth of the frames, steps and reads.
- **That the byte path had much left at real size.** With 10 channels, ingest is 14% of a store's samples. Serving regions and waking threads are more.
  The control log's leader also writes to its followers every 20 to 40 ms when idle, which is about 0.01 of a core at each member.

## The runs beside the last release

These are drills with differing encoders, `archive_span: 5`, data in memory, and one store on two cores at each site. Small channels have `bitrate_scale: 0.005`. Each phase lasts 14 s, and one site is cut off 100 ms
before a slot ends. The two commits took turns on the quiet box, built without cgo, with two clusters at a time. No slot was bad. Every run is given, and a dash is one that did not finish.

| | `01d3ce3` | Now | Target |
|---|---|---|---|
| 750 small channels from Lockstep's encoders: the three stores' cores | 2.80, 2.26, 2.16 | 1.77, 1.75, 1.99 | 0.45 times: **missed** |
| Their lag at p99.9, ms | 1,277, 1,198, 930 | 660, 658, 694 | |
| The same through the site's loss | 1,289, 1,078, 1,261 | 915, 997, 1,050 | 500: **missed** |
| Sent as outside encoders do (`whole`, `no_statements`): cores | 2.82, 2.33, 2.29 | 2.57, 2.48, 2.83 | |
| Their p99.9 through the loss | 1,221, 1,023, 1,143 | 1,115, 1,265, 1,443 | |
| 25 real-size channels: cores | 0.88, 0.87, 0.91 | 0.84, 0.92, – | 0.6 times: **missed** |
| Flat out: segments in a core-second | 5,935, 5,769, 5,376 | 10,471, 10,545, 9,677 | |
| Thousands a second: on 2 cores; on 8 | 9.8, 10.0, 9.0; 10.5, 10.0, – | 11.5, 11.3, 10.9; 10.5, 10.5, – | 3 times as many on 8: **missed** |

Flat out is `go run ./bench/ingest -size 11200 -channels 500 -clients 1024 -sites 2`, now with `-streams`. In earlier runs at real size, stores wrote 2.9 bytes for each one published.

livesim2's `cmaf-ingest-receiver` never syncs. In turn with it on the busy box, an earlier build ingested 0.9, 1.3 and 0.9 times as much for each core at
4 KiB, and 2.1, 1.7, 2.6 and 1.4 times at 700 KiB. That was not run again. [Another entry](packager-wakings.md) has the packagers' runs.
