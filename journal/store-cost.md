# What a store costs when encoders differ

## The problem

With differing encoders three stores took about four times their floor at real size, and wrote four bytes for each one published. A
profile put a quarter of that in sleeping and waking threads, and the new SHA-256 digest added 7%. Each streamed segment was an HTTP request
on whichever connection was idle, small segments were not streamed at all, and a repair might start on a cold connection.

The load below is 25 real-size channels with differing encoders, `archive_span: 5`, and four regions archiving, all on one 32-vCPU AMD EPYC
virtual machine. Figures are core-milliseconds for one channel-second, over the three stores. "Busy" means a load average of 25 to 60.

## The floor

A channel-second is 2 MB. The stores receive it three times, pass it on once, write it three times and serve it four times. With the earlier
unit costs for TLS and disks that is 14.8 ms, and three digests add 1.0: **about 16 ms**. Only the cipher and hashes were measured again.

| One core, one run, busy | 1.4 KB pieces | 16 KiB | 80 KB |
|---|---|---|---|
| SHA-256, with the processor's instructions for it | 1.4 GB/s | 1.5 | 1.5 |
| BLAKE3, `zeebo/blake3` | 2.4 | 3.8 | 4.0 |
| BLAKE3, `lukechampine.com/blake3` | 2.5 | 6.3 | 5.8 |
| XXH3 | 31 | 84 | 88 |
| AES-128-GCM | | 4.9 | |

## The digest

The faster BLAKE3 was chosen. It starts goroutines for more than 48 KiB, so it is fed no more at a time. A receiver now makes no digest: the
sender names the digest of what it sent, and the checksum shows that it came whole. Digests fell from 7.5% of samples to 2.7 to 5%.
Leaving a reserve unhashed would save 1% more. It was not built, since the core compares digests to learn whether encoders differ.

## Trunks

One order on a standing connection replaced the request for each draft, the warmed HTTP/2 line, and bundles of small fetches.

| Option | Why not |
|---|---|
| HTTP/2 streams | They had been 19% of a store with small channels, and they share a link evenly where we want turns |
| The links that carry votes | Votes would queue behind media, and a link queues by pushing, so a slow one would fill with stale bytes |
| One connection to each peer | Linux keeps 4 MiB in flight. Between two machines 50 ms apart, one connection carried 430 Mbit/s and four 1,000 |
| Sending straight from the ring | That copy is 0.3% of samples, and TLS copies anyway |

Trunks and BLAKE3 together took a busy run from 82 to 68. On a quiet machine they only brought the store back to a little under the release,
whose digest was nearly free: 58 against 64. We had expected more. Streams were 16% of the store, and fell to 10.

## Fewer threads

Most of the waking was the Go runtime's own. Its monitor thread wakes every 70 µs while anything runs, and takes the processor from a socket
write that lasts 20 µs. With 32 processors, each goroutine that becomes ready also wakes an idle one to look for more.

One run each, on a quiet machine. The starred runs had a second cluster beside them, which raises the cost, so they understate a change alone.

| | Cost | Context switches a second |
|---|---|---|
| The release | 64 | 14,300 |
| Trunks and BLAKE3 | 58 | 15,600 |
| With socket calls that the runtime is not told of* | 64 | 11,800 |
| With 4 processors* | 60 | 13,100 |
| With 500 µs of timer slack* | 55 | 11,000 |
| **All three** | **44** | 8,300 |
| All three, with 2 processors* | 44 | 6,900 |

No change alone gains much, which is why an earlier trial of raw calls found nothing ([ingest-cost.md](ingest-cost.md)). Median lag stayed at 163 ms.
Two processors gained no more, and on a busy machine they fell behind, to a median of 440 ms. So a store takes four, and more as its channels grow.

## Reserves

A route's third site keeps its upload in memory until the slot is decided. Writes went from 1.34 to 1.01 for each byte ingested: 3.0 for each one published.

The receiver's own copy could wait too, which would give 2. It is not done: when a sender dies that copy is the next to be sent, and a slot of every
such channel would have to be written inside the half second that a death may cost.

A test that uploaded to the three sites in turn began to fail, since the third site's answer now waited for uploads that had not begun.
Encoders at different sites do not wait for one another, and the wait is bounded at half a second.

## What is left

Both builds without cgo, in turn, on a machine that ran nothing else. Its host was short of processors in the third pair.

| | The release | Now | Target |
|---|---|---|---|
| Real size | 61, 51, 67 | 43, 45, 58 | Half; **missed**, at 0.70 to 0.87, and 2.7 times the floor at best |
| Writes for a byte ingested | 1.29 | 0.98 | 1; met |
| Lag at p99, ms | 205, 197, 299 | 420, 329, 520 | Not traced. Orders are now spread, so the slowest site sends too |
| `bench/ingest -size 4096 -slots 8`, segments a core-second | 4,961, 4,334, 3,153 | 4,571, 3,536, 4,211 | |
| Its writes for a byte | 1.13 to 1.15 | 1.65 | |
| `-size 716800 -channels 40 -slots 6` | 900, 867 | 552, 491, 514 | |

**Ingest is no longer twice livesim2's.** In turn on a busy machine, three runs each, the ratio was 0.9, 1.3 and 0.9 at 4 KiB, and 2.1, 1.7 and
2.6 at 700 KiB; one longer run there gave 1.4. The short runs at 700 KiB wrote 1.27 to 1.35 for each byte, and the longer one 1.01. Our guess is
that streams begun while a cluster starts carry matching bytes; that was not checked.

100 small channels in memory, on a busy machine, took 6.8 and 6.2 against the release's 7.6 and 7.4. **Three times the floor, about 1.6, is missed.**

| Share of samples, before reserves | |
|---|---|
| Serving four archives: sending 14, reading the disk 6, copying and checking 6 | 26% |
| Ingest: TLS and the kernel 8, digest 5, copying 4, parsing and the rest 8 | 25% |
| Sleeping and waking | 17% |
| Trunks | 12% |
| net/http; links and the core; the logs; the scrub | 6, 5, 3 and 3% |

The floor has regions served from memory, but archives read a span after it has left the ring. Not tried: one epoll loop for uploads that
polls at most every few milliseconds, and an HTTP server of our own for small uploads. With small channels the pure core is 19%, so
voting on a channel's slot as one unit could gain about a tenth, and was not built.
