# A second go at a store's processor time

## The problem

After [store-cost.md](store-cost.md), stores at real size took 0.70 to 0.87 of the release's time, where the target was half. Ingest had
fallen below the release's, to 0.6 at 700 KiB, and nobody had traced why. Loads and units are those of that entry.

## Most of the regression was the benchmark's

`bench/ingest` sends matching bytes, yet its stores fetched from each other, and wrote 1.2 to 1.45 bytes for each at 700 KiB.
A site shuns itself as a sender until its encoder has delivered, and lifts that only in one quarter of a slot. While fewer than two sites are fed,
bytes cross as if they differed. In real time that is over in a slot or two. But the benchmark warmed up flat out, the source's clock raced, and
the streams went on for much of the run. It now warms up in real time.

| | Fetches for 100 segments | Written for a byte |
|---|---|---|
| 700 KiB, before; after | 21 to 22; 2, warm-up included | 1.18 to 1.45; 1.00 |
| 4 KiB, before; after | 3 to 6; 0.4 | 1.54 to 1.69; 1.46 |

The rest is real. At 700 KiB, BLAKE3 and the CRC that lets a request resume are about a fifth of ingest. At 4 KiB the votes log takes about
750 bytes a segment, since its records repeat a Value that now has two digests and a checksum, and its room is zeroed before it is written.

## Where the time goes

One profile of each build, on eight cores of a busy 32-vCPU machine. Cells are per cent of that build's samples.

| | Before | With the lean loop and the longer ring |
|---|---|---|
| Core-ms a channel-second | 78 | 65 |
| Finding and verifying what regions read | 11.7 | 3.9 |
| Sending it | 17 | 16 |
| Ingest | 22 | 25 |
| Trunks | 12 | 13 |
| The scheduler and its monitor | 15 | 18 |
| The scrub | 3.2 | 3.4 |

Afterwards the cipher, the kernel's sockets, the digest and the disk's writes are about a third. That is the floor as this machine has it.

## Archives read from memory

An archive reads a copy up to 1.75 spans after it arrived. That came from the disk, through the page cache, at one wait for each piece.

| Reading 200 MB in pieces of 200 KB, ms/MB, two runs, busy | Cold | Again |
|---|---|---|
| As before | 1.76, 1.80 | 0.64, 0.83 |
| Advising the kernel of sixteen pieces at once | 1.35, 1.07 | 0.59, 0.57 |
| Bypassing the cache | 0.85, 0.53 | 0.74, 0.55 |
| A mapping with huge pages | 3.4, 3.2 | 0.08, 0.09 |
| Reading the whole log in order first | 0.20, 0.17 | 0.10, 0.12 |

The last row had pages that the one before had just freed, so it flatters. It also needs as much memory as keeping the bytes would. So the ring
now keeps them, and marks its old part as loose with `MADV_FREE`. The kernel takes that back as it would take cached files, and since every read is
verified, one that finds zeros goes to the disk. The price is a resident size that looks alarming: 1.2 GiB a store in this load where it was
0.3 to 0.6, and by arithmetic 5.5 GB at the default span, or a third of the host if that is less. The first lap also pays for its page faults, so
the figures here are taken after it. The default span was not measured.

Large copies are then sent from the ring itself, which drops a copy that was 3% of samples. They are verified before, so that the disk can stand in, and
again before their last byte, so that a reader who is overtaken never gets a whole wrong answer.

The scrub now bypasses the cache. We expected a third of its cost, and got nine tenths: it is mostly the wait for the device.

## A lean loop for uploads

For each request net/http starts a goroutine to watch the connection, and stops it. After an encoder's first upload a store now serves the connection
itself, with the same handlers and net/http's own parser. Side by side on a busy machine, one run, 4 KiB went from 2,019 segments a core-second to 2,152.
We had expected twice that gain. A parser of our own could save 3% more, and was not worth owning.

## The result

The release and this build in turn, on a machine that ran nothing else. Real size is from a slightly earlier commit, with the same byte path.

| | The release | Now | Ratio |
|---|---|---|---|
| Real size | 58, 55, 54 | 42, 44, 42 | 0.72 to 0.81; half is **missed** |
| 4 KiB, segments a core-second | 3,735, 3,614, 3,673 | 3,404, 3,453, 3,341 | 0.91 to 0.96 |
| 700 KiB | 662, 667, 652 | 566, 537, 575 | 0.81 to 0.88 |

The first ratio lies within the 0.70 to 0.87 that we began with, so these runs do not show a gain. The ring's own, with sending from it, is from one pair
on eight cores of a busy machine: 40.2 without and 36.0 with, a fifth fewer context switches, and lag of 173 and 157 ms in the median, 348 at p99 in both.
Other changes to the store lay between those two builds too. livesim2 and the first baseline were not run again.

## Not built

These are estimates from the profiles.

| Idea | At most | Why not |
|---|---|---|
| Polling uploads from one epoll loop every 2 ms | 3 to 4% | It needs sockets and deadlines outside the runtime, and adds a millisecond of lag |
| Decrypting straight into the ring | 2.5% for the stager's copy | A slow upload would hold a hole open in front of the writer |
| A TLS record layer of our own, without its copies | 7% | It is not code to write ourselves |
| Not hashing a reserve | 1% | The core learns from that digest whether encoders differ |
| Collecting less often | 2% at 4 KiB, under 0.5% at real size | |
| IEEE's CRC, which has wider instructions | 22 GB/s against 18, and a third as fast for small frames | No gain |

All of them together would take the ratio to about 0.65. What is left is flat.
