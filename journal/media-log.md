# The media log: direct writes from a ring

## The problem

At real size a site takes 800 MB/s, and all 2,400 tracks end their slot at the same instant. Whatever
is not yet durable then is publish lag. A file for each segment costs two syncs each. A log needs
each segment in one piece, but streamed segments arrive interleaved.

## The design

Pieces go into one log as they arrive, and a trailer lists a copy's pieces. So a slot's end leaves
one chunk to sync, and no byte is written twice. The price is a read for each piece when a copy
comes from disk; pieces are up to 128 KiB to keep that down. Holding each segment in memory until it
is whole would avoid that, and is the "whole" rows below.

The log has no index and no checksums of its own. The votes log already records each copy's digest,
so it records the place too, and start-up never reads media.

## Direct against buffered

`go run ./experiments/medialog-writes -slots 4` drives the production log with 400 real-size
channels; the loser is a file type in that experiment. Quiet 32-vCPU AMD EPYC machine, virtual disk,
ext4, commit `70134c0`. All three runs are shown, since the first, on a new machine, was so different.

| Writes | Upload | Durable after the slot's end, median ms | Worst ms | CPU s/GB |
|---|---|---|---|---|
| **direct** | **streamed** | 60, 70, 63 | 1,074, 81, 81 | 0.85, 0.25, 0.24 |
| buffered | streamed | 5,893, 104, 98 | 10,986, 121, 107 | 2.90, 0.44, 0.39 |
| direct | whole | 311, 403, 403 | 434, 532, 447 | 0.18, 0.23, 0.19 |
| buffered | whole | 679, 656, 698 | 934, 761, 827 | 0.45, 0.39, 0.39 |

Each wrote 1.000 bytes for each byte ingested. Buffered writes are a third slower at best. They are
far worse when the page cache must be filled from memory that the virtual machine has never touched,
which is our reading of the first run; on a busy machine they were 1.3 to 4.8 s in three runs of three.

Direct writes give up the page cache, so the ring stays on as the cache for live reads: 4 s of
ingest, 2 GiB at most, outside Go's heap. One store alone, taking 400 real-size channels for three
slots, peaked at 2,568, 2,803 and 2,707 MiB on about one core (`go run ./bench/ingest -scale 1 -chunks 8
-slots 1 -sites 1`). That fills the ring, but leaves out the regions' reads and a retention's outcomes.

## What went wrong

- At first direct, streamed looked worse than whole: 753 and 1,655 ms against 394 and 469. It was
  simply first in the run, and took the ring's page faults with the log's lock held. The ring is
  now faulted in at start.
- Two real-size stores on one virtual disk (1.6 GB/s) fell behind in three runs of three, and
  answered 503 or decided gaps. With the second store on tmpfs, that one fell behind, three of three.
  So one machine shows only one real-size store.
- The writer made each new file itself, and every copy waited for that. In a profile at 4,000 channels, in memory, allocating took 1.4 of
  the stores' 7.6 cores, all of it in the writers. The next file is now made while the present one fills, which costs one file of room.

## A full or failing disk

Room runs out in a fixed order: archived segments are freed early, then new copies get 507, then
repairs, and the last of the disk is for votes. After a failed write or sync the log gives up all that
was not durable and moves to a new file, because a second sync can succeed without having written
what the first lost.

We keep no ballast file. If another program takes every byte, the store cannot sync a floor, so it
frees nothing; it serves what it has and votes again once there is room. `test/disks` shows both kinds.
