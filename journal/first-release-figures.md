# Figures of the first release

These stood in the manual until the store was redesigned. They are for matching encoders.

## Against the baseline

Quiet box, matching encoders, 400 channels at bitrate scale 0.05, data in memory, 70 s with Ashford dead for 30. The baseline, `31c723f`, and `3acc1dc` ran in
turn under one judge (`lockstep drill --binary`), with fresh seeds.

| | Steady lag, ms: median, p99.9, worst | Fault window | Cores: stores, packagers | Media between sites | Bad slots |
|---|---|---|---|---|---|
| Baseline | 305, 497, 922 | 319, 518, 645 | 3.4, 3.7 | 0.42% | 0 |
| | 283, 513, 552 | 306, 518, 552 | 3.1, 3.2 | 0.43% | 0 |
| | 264, 468, 588 | 282, 485, 588 | 3.1, 3.2 | 0.45% | 0 |
| `3acc1dc` | 235, 381, 517 | 271, 384, 469 | 2.0, 1.5 | 0.47% | 0 |
| | 246, 425, 699 | 264, 372, 465 | 2.0, 1.5 | 0.52% | 0 |
| | 219, 387, 673 | 274, 396, 461 | 2.0, 1.5 | 0.40% | 0 |

A channel costs 0.54 of what it did, and p99.9 in the fault window is 0.74 of the baseline's. The host withheld three to six times as much
processor time in the baseline's last two runs as in the others.

## 4,000 channels

With matching encoders, on 102 separate machines (24 stores, 45 encoders, 32 packagers and the source), at bitrate scale 0.005, commit `170af13`,
every node but the source was restarted in turn, one every 2 s. One track of each channel was watched in every region.

| Run | Bad slots | Median lag, ms | p99.9 | Worst | Cores: stores, packagers |
|---|---|---|---|---|---|
| First | 62, when the source's machine dropped packets; does not count | | | | |
| Second | 0, once the judge was told of one restart | 319 to 347 | 590 to 648 | 1,117 | 21.1, 25.1 |

Ranges are over the ten observers. [The journal](separate-machines.md) explains both verdicts.

On one machine, also matching: `TMPDIR=/dev/shm GOMAXPROCS=4 go run ./bench/scale`, quiet box, commit `a3202f5`, 60 s, data in memory. Stores and
packagers take 15 to 17 of the 32 cores at 4,000.

| Channels | Millicores of stores and packagers for a channel | Lag, ms: median, p99.9 | Result |
|---|---|---|---|
| 400 | 4.20, 4.14, 4.06 | 197, 344 | Clean |
| 4,000 | 3.86 | 753, 1,338 | Clean; 0.29% of media between sites |
| | 4.34 | 901, 1,615 | Clean; 0.39% |
| | | 1,426, 19,583 | **Fell behind** from 30 s on: 17,757 bad slots, of which 17,518 were late, 527 refused and one an avoidable gap |

The run that fell behind was the first on a new machine, whose host withheld five times as much processor time as in the next worst.
On another such machine, 10 s of 96 competing processes left no bad slot, in two runs of two. After every store was paused for 8 s, no slot
was a gap, but publishing took 8.7 and 10.3 s to come back, which misses promise 5. Those runs were of slightly earlier commits.

## Stores

`go run ./bench/ingest`, busy box. The peer is livesim2 1.12's `cmaf-ingest-receiver`, which never syncs, on the same
HTTP/1.1 and TLS 1.3, with 64 connections. The two ran in turn.

| Segments per CPU-second | Cores | Lockstep | livesim2 |
|---|---|---|---|
| `-size 4096` | 4 | 7,322 (6,689–8,049) | 3,566 (3,228–4,444) |
| `-size 716800 -channels 100 -slots 10` | 4 | 1,805 (1,722–1,917) | 806 (793–872) |

Both vary by half from day to day. One shorter run at 4 KiB gave a ratio of only 1.3.

| Also | |
|---|---|
| Voting again after a start, with an hour of 400 channels and a warm page cache (`-restart`) | 2.19 s (2.17–2.20), of which 2 s is waiting out leases |
| Live edge back after two sites were paused, one store a site (`-outage`), two runs | 2.7 s at 1,500 channels, 4.2 s at 4,000 |
| Two stores that each take and decide 400 real-size channels (`-scale 1 -live -chunks 10 -sites 2 -slots 8 -cores 8`) | 2,740 to 2,824 MiB and 1.0 to 1.8 cores each. They share one disk, at 1.6 GB/s, and kept up in two runs of four. |
