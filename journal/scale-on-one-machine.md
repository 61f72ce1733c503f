# Scale on one machine

The aim was 4,000 channels on one machine, at no more than 1.2 times the cost of a channel at 400. **It was missed.**
32 cores (AMD EPYC) carried 1,600 channels, at a level cost. `bench/scale` is the benchmark; these runs are of commit
`a4e433f`, with `TMPDIR=/dev/shm GOMAXPROCS=4`.

| Channels | Millicores of stores and packagers for a channel, each run | Lag p99.9, ms | Bad slots |
|---|---|---|---|
| 400 | 8.5, 10.0 | 305, 298 | 0 |
| 1,200 | 8.5, 9.1, 8.0 | 767, 444, 469 | 0 |
| 1,600 | 7.6 | 670 | 0 |
| 4,000, with no archive write due | had not listed every channel after 100 s, with no idle time | | no verdict |

With the source, the encoders and the judge, 1,600 channels take 16 cores, so 4,000 would take about 40.

An earlier series ran on a virtual machine whose host withheld up to 15 cores. There 400 channels cost 12.2 and 14.1, and
2,000, 3,000 and 4,000 (twice) gave no verdict in 115 s. That does not show that 2,000 or 3,000 are too many.

## Where the time goes

A profile of all processes at 400 channels, on a busy machine, has no single large cost. System calls are 42% and Go's
scheduler 19% (the two overlap). Stores spend 8% of the whole on serving copies and 4% on ingest.

The work is counted in requests. A segment is uploaded three times, and then each of four regions fetches it for its
archive with a request of its own: 48,000 fetches a second at 4,000 channels, beside 36,000 uploads. Fetching a span in
one request is the next thing to try. It changes the wire format, and was not built. It would not be enough alone, since
the run with no archive writes failed too. Every track opens a TLS connection in the first slot, 72,000 in all; we
suspect that this starts the backlog, and did not test starting the channels gradually.

## Wrong guesses

- **That a smaller bitrate scale makes smaller segments.** Scales 0.005 and 0.002 both gave 118 Mbit/s at 400 channels.
  Valid H.264 of these picture sizes takes about 12 KB a segment.
- **That the drill itself would scale.** Its relays took half as much as the stores, so a link with no delay and no fault
  now has none, and this scenario has no delay between regions and sites. It waited for each channel in turn, a round trip
  each, which at 4,000 comes to more than its two minutes. Five viewers a channel would exceed 20,000 open files.
- **That a short run shows the cost.** Archives start after 20 to 35 s. The benchmark counts cores from 30 s on, and prints
  the archives' size, because one that falls behind makes a channel look cheap.

## Against the baseline

`lockstep drill --binary` put both builds under one judge: `northwind.yaml` cut to 70 s, with Ashford killed for 30 s and
data in memory. Three runs each, in turn, of `baseline` and `b3af96e`; no bad slot in any.

| | Baseline | Now |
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
