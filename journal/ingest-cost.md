# What a segment costs a store

## The target

Twice the segments per core of livesim2's cmaf-ingest-receiver (v1.12.0), which never syncs.
`bench/ingest` sends both the same uploads over HTTP/1.1 and TLS 1.3, on 64 connections. A store's
figure includes syncing, and deciding each slot with two more stores; copies are read back afterwards.
The receiver's leaves out the kernel's later write-back.

The two ran in turn on a busy 32-vCPU AMD EPYC machine, at commit `5f1c2f1`. Cells are segments per
CPU-second, as the median (range) of three runs.

| Segment | GOMAXPROCS | Store | Receiver | Ratio of medians | Ratio in each run |
|---|---|---|---|---|---|
| 4 KiB | 4 | 4,660 (4,340–5,010) | 2,264 (1,709–2,288) | 2.1 | 2.0, 2.9, 1.9 |
| 4 KiB | 1 | 5,393 (4,743–5,568) | 2,451 (2,062–2,561) | 2.2 | 2.3, 2.6, 1.9 |
| 700 KiB | 4 | 1,136 (1,011–1,239) | 589 (545–660) | 1.9 | 2.3, 1.7, 1.7 |
| 700 KiB | 1 | 1,477 (1,401–1,488) | 640 (557–777) | 2.3 | 1.8, 2.3, 2.7 |

That is about twice, with no margin, and a miss at 700 KiB on four cores. Earlier single runs gave
as little as 1.6 at both sizes.

Both were measured again at `00b760f`, on four cores, in turn, with load averages from 15 to 100. Ingest had not changed,
so the difference from the table above is the machine's. The 700 KiB runs were `-channels 100 -slots 10`.

| Segment | Store | The store of `68e8816` | Receiver | Ratio of medians | Ratio in each run |
|---|---|---|---|---|---|
| 4 KiB | 7,322 (6,689–8,049) | 7,757 (7,252–7,840) | 3,566 (3,228–4,444) | 2.1 | 1.9, 2.3, 1.8 |
| 700 KiB | 1,805 (1,722–1,917) | 1,713 (1,684–1,865) | 806 (793–872) | 2.2 | 2.3, 2.1, 2.2 |

A shorter run at 4 KiB, of 15 slots, gave 7,662 against 5,806: only 1.3. The store wrote 1.146 to 1.149 bytes for each
byte at 4 KiB. At 700 KiB, its own copies are an eighth of the profile, so little is left to remove.

## Where it goes

We expected net/http to be the cost. It is about a fifth at 4 KiB. Putting threads to sleep and waking
them is more, which is why a store is cheaper on one core, or with 2,400 connections (about 6,300
segments per core on a quiet machine, against 4,700 with 64). The core is 17%. At 700 KiB the cipher, the
kernel's receive path and copies make half.

| Tried | Result | Kept |
|---|---|---|
| fasthttp, in a server that only reads 4 KiB and waits for a group | 53 µs a request against 73: a tenth of a store's cost | No: a second HTTP stack beside the links' upgrade |
| Gathering TLS records into 128 KiB writes (`internal/base/socket`) | Serving 700 KiB: 3.25 (2.71–3.44) to 3.89 (3.67–3.95) Gbit/s per core, quiet machine | Yes: a store sends each byte to four regions |
| Reading 128 KiB ahead of TLS, likewise | 909 to 927 segments per core there, within the range; about 5% on the busy machine | Yes, but barely |
| Raw system calls, or 512 KiB buffers | Nothing | No |
| Syncing votes every 4 ms and media every 5, in place of 2 and 3 | 1.118 written for each byte against 1.125, no more segments per core, and answers 5 ms later; one run | No |
| Timer slack of 500 µs, to calm the runtime's monitor thread (8 to 17% of samples) | 5% at 4 KiB, nothing at 700 | No |

A channel costs no more in a larger store. With whole 3.7 KB segments in real time, a core took 5,260
to 6,610 a second at 400 channels and 6,850 to 7,930 at 4,000.

## The benchmark found a stall

Two of seven runs at 4,000 channels never finished. A store that had fallen behind stayed behind. A
profile showed 88% of its time in `Tick`, which stepped every open slot every 100 ms. With 100,000
open, a tick held the lock for longer than a peer stays live, so nothing was decided and more opened.
The simulator cannot see this, since its calls take no time.

`-outage` provokes it: two sites are paused, with the source silent. The table gives the time until
the live edge is back on every channel of one store, on the busy machine.

| | 400 channels, 40 s | 1,500, 30 s | 4,000, 15 s |
|---|---|---|---|
| Before | 12.1 s | not in 60 s | not in 60 s |
| A tick does bounded work, and channels take turns | 1.4 s | 3.4 s | 8.8, 15.9, 30.6 s |
| The same on a second machine, three clusters at once | 1.7, 1.8 s | 18 to 21 s | not in 60 s |
| A repeated record does not step a live slot | not run | 2.7, 2.7 s | 4.2, 4.1 s |

The first fix looked complete after one run. The second machine showed that repeats still took the lock.
All of the core runs under that lock, so the way to more channels is more stores.
