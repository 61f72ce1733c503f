# Scale on one machine

The aim is 4,000 channels on one machine, at no more than 1.2 times the cost of a channel at 400. **Two runs in three now show it;** [overload.md](overload.md) has the last steps.
The first nine had one, at 1.05 times, on 32 virtual cores (AMD EPYC). A channel at 400 costs under 40% of what it did.
`bench/scale` is the benchmark; these runs had `TMPDIR=/dev/shm GOMAXPROCS=4`.

| Commit | Channels | Millicores of stores and packagers for a channel, each run | Lag p99.9, ms | Bad slots |
|---|---|---|---|---|
| `68e8816` | 400 | 9.1, 10.4, 11.1 | 291, 318, 358 | 0 |
| `a4e433f` | 1,600 | 7.6 | 670 | 0 |
| Part-way, with a request for each track's span and no order of uploads | 3,000 | 4.9 | 1,150 | 0 |
| `00b760f`, twice, and `ff10a03` | 400 | 4.2, 3.6, 3.7 | 351, 357, 345 | 0 |
| `ff10a03` | 4,000 | 3.9 | 1,297 | 0 |
| `00b760f`, on a host that withheld cores | 4,000 | does not count | 14,391 | 30,044 |

Seven more runs at 4,000 gave no verdict. Six met the time limit that we had set, from 100 to 260 s, where the clean run
took 115. Five of those kept a level load of about 70 to 85% of the cores. We do not know whether they were waiting for a channel to be
listed or reading bodies again. One was killed, probably for want of the memory that an earlier run's data still held.

At `da9cd22`, three more runs at 4,000 gave one clean (4.08 millicores, 0.99 times the cost at 400), one that fell behind, and one with gaps in 45% of its
slots, which the judge excused and `bench/scale` therefore called clean. The host withheld the most processor time in that run, and a starved source later gave the same picture. Of two runs on the
busy machine one was clean. The other fell behind as the archives began, and the drill's relays then ran out of files. In a profile of the clean one, a quarter of the
nodes' time went on the kernel's giving new pages to the in-memory disk.

## What we changed

A profile had no single large cost: the work is counted in requests. Figures are processor seconds in 6 s, for all nodes.

| Problem | Change | Effect |
|---|---|---|
| Each region fetched each segment by itself: 48,000 requests a second | One request for up to 64 segments or 1 MiB of a channel. It is read whole, so it holds no more memory than one large segment. A stream would hold a store's lane while a slow archive writes. | Most of the saving at 400 |
| A late store got a connection for every track, and handshakes made it later | 128 whole uploads at a time to a store; a certificate's signature is checked once | A store's open files at 400: 2,050 to 215 |
| A slot's burst lasts most of a second, in a random order at each site. Stores fetched what their own encoders were about to send: 10% of bytes at 3,000 | Uploads leave by slot, then by channel | The first run at 4,000 whose load stayed level |
| Every frame visited five tracks, all cold in the cache | A stream holds frames until a track has something to do | 12.1 to 5.8, at 4,000 |
| The picture was written a byte at a time | A word at a time; the same bytes | 88 to 58 µs for a channel's slot |
| Waiting to write, a recorder planned its index at every look | It keeps the plan | |

The encoder's own way of gathering TLS records gave way to `socket.Conn.Gather`. `BenchmarkSend`, three runs on a busy
machine: 9.3 to 10.0 µs before and 9.1 to 10.0 after for 12 KiB; 38 to 42 and 38 to 44 for 100 KiB.

Two changes are to the rig. Channels started 3 s after the cluster file was made, which at 4,000 was before any node
ran, so each run began with a backlog; the lead now grows by 3 ms a channel. And the wait for the cluster asked every packager for
every playlist, after which each renewed 4,000 leases for 10 s. It now asks for 64, and reads the others' edges from `/status`.

## What was left

At 4,000 the stores took about 10 cores, packagers 6, encoders 4.5, and the source and the drill 2. That left little
room, and an overload did not clear: late slots brought ballots, fetches, resends and questions, which cost more than the
uploads did. A host that withheld a fifth of its cores set that off. Keeping archive reads out of a slot's burst was not tried.

## Wrong guesses

- **That handshakes kept 4,000 channels from starting.** With connections bounded, they still did not start.
- **That a smaller bitrate scale makes smaller segments.** Scales 0.005 and 0.002 both gave 118 Mbit/s at 400 channels.
  Valid H.264 of these picture sizes takes about 12 KB a segment.
- **That the drill itself would scale.** Its relays took half as much as the stores, so a link with no delay and no fault
  now has none, and this scenario has no delay between regions and sites. It waited for each channel in turn, a round trip
  each, which at 4,000 comes to more than its two minutes. Five viewers a channel would exceed 20,000 open files.
- **That a short run shows the cost.** Archives start after 20 to 35 s. The benchmark counts cores from 30 s on, and prints
  the archives' size, because one that falls behind makes a channel look cheap.

## An earlier comparison with the baseline

`lockstep drill --binary` put both builds under one judge: `northwind.yaml` cut to 70 s, with Ashford killed for 30 s and
data in memory. Three runs each, in turn, of the baseline and `b3af96e`; no bad slot in any.

| | Baseline | `b3af96e` |
|---|---|---|
| Steady lag p99.9, ms | 587, 358, 338 | 314, 1,508, 280 |
| Fault window p99.9, ms | 454, 413, 400 | 434, 373, 380 |
| Fault window worst, ms | 698, 1,355, 788 | 617, 629, 566 |
| Cores of stores | 3.54, 3.00, 2.81 | 2.99, 3.25, 2.81 |
| Cores of packagers | 3.39, 2.81, 2.64 | 2.54, 2.70, 2.36 |
| Packagers' memory, MiB | 2,060, 2,081, 2,117 | 1,949, 1,635, 1,764 |
| Media between sites | 0.33%, 0.46%, 0.38% | 0.54%, 0.74%, 0.48% |

The worst lag in the fault window and the packagers' memory fell, and media between sites rose. The other ranges overlap.
In the run with 1,508 ms the host withheld five cores on average, against one at most in the others.
