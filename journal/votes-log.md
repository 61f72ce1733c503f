# The votes log

## The problem

A vote must be synced before it is sent, and must not wait behind 800 MB/s of media. A store must
also tell a torn write, which is harmless, from damage, which means that it forgot.

## Options

| | For | Against |
|---|---|---|
| Votes in the media log | One sync for a copy and its offer | Votes queue behind media, and expire with it |
| An embedded database | Well kept | The simulator could not replay its goroutines from a seed |
| A file of frames, with checkpoints | No goroutine or clock, so the simulator runs it | Ours to get right |

We took the third, on these arguments; the others were not built. Only one write is ever in flight,
and no block is written twice. So a bad last frame is a torn write, and a bad frame before a good
one is damage. A checksum is seeded with the frame's place, so a misdirected block fails too. A test
cuts the power at every call.

## After a failed write

Nobody knows what a failed sync left. Retrying it could report success for nothing, and exiting
would stop reads of saved segments. So the host drops the core, serves reads from it, and opens a new
one from the disk every half second. Its first write is a checkpoint in a new file. That is a plain
restart, so it needs no rule of its own, and never counts as forgetting.

## What it costs

A write takes at least a block, so syncs are spaced 2 ms apart in a burst, and the media log's 3 ms.
Both logs together, as the kernel counts it for the process:

| Segments | Written for each byte ingested |
|---|---|
| 700 KiB | 1.001 |
| 34 KB (bitrate scale 0.05) | 1.009 |
| 4 KiB, 2,400 connections | 1.08 |
| 4 KiB, 64 connections | 1.13; on one core 1.15 to 1.17, which misses the target of 1.15 |

Spacing both at 5 ms showed no gain in processor time beyond the noise, so we kept the lower lag.

## Start-up

Start-up reads every ledger above the floor, so it follows retention and not a channel's age. With
an hour of 400 channels (4.3 million outcomes, a peak of 840 MiB) a store voted 2,166, 2,196 and
2,189 ms after its start, on a busy machine. Loading overlaps the 2 s wait for old leases.

```sh
go run ./bench/ingest -size 50 -slots 1798 -sites 2 -clients 1200 -restart
```
