# What archiving costs with buckets

At full size archiving was 31% of the packagers' time, and sending copies 14% of the stores'. The aim was half. **It was missed.** In benchmarks a small channel's span costs a packager about 0.7 of what it did,
a real-size one 0.85 to 1, and a store's reads of its disk 0.6. One run of a cluster showed less. All figures are from a machine whose cores were shared, in alternate runs, unless they say otherwise.

## Where the time went

These are profiles of `34076ddd` at full size, on separate machines: eight of packagers and six of stores, of 12 s each.

| Packagers | Share | Stores | Share |
|---|---|---|---|
| Sending bodies to the bucket | 11.2% | Serving runs | 12.8% |
| Of all that they do, SHA-256 | 5.8% | Of which reading the disk | **7.9%** |
| Small objects, their signing, and reading back | 8.4% | Encrypting | 1.9% |
| Fetching from stores, for viewers too | 6.9% | Writing to sockets | 0.9% |
| The catalog's terms, worked out for each channel at each change of plan | 1.3% | | |

`go test ./test/archive -run '^$' -bench StoreToBucket` records spans from a stand-in store to a stand-in bucket, and counts only the packager. There are 24 small channels for each of real size, so the two kinds cost about the same in all.

| One span, before; after | Small, 1.9 MB | Real size, 120 MB |
|---|---|---|
| Requests to a store, and to the bucket | 3 and 14 | 33 and 14 |
| Writes to sockets: without TLS | 37; 22 | 1,895; 282 |
| With TLS | 43; 24 | 990; 288 |
| Sleeps of a thread | 80 to 130; 40 to 55 | 900 to 1,900; 500 to 1,100 |
| Allocations, without TLS | 3,760; 3,400 | 104,900; 99,200 |
| Processor ms, one set of runs: without TLS | 16.6, 18.0, 20.6; 12.0, 13.1, 14.4 | 428, 438, 440; 383, 385, 395 |
| With TLS | 17.1, 18.6, 21.5; 12.4, 12.7, 14.8 | 385, 394, 401; 315, 345, 359 |
| A later and noisier set, with every change: without TLS | 16.1, 17.3, 17.3; 9.8, 12.5, 12.6 | 352, 359, 445; 327, 352, 409 |
| With TLS | 13.4, 13.9, 15.0; 9.0, 12.5, 18.0 | 306, 330, 332; 314, 325, 329 |

A protected channel added three requests for its key record, and upkeep adds two. Each byte is decrypted once, checked twice by XXH3, summed by CRC-32C, and then either signed with SHA-256 or encrypted.

## Changes

| Change | Its own gain |
|---|---|
| **Requests run on their caller's goroutine** (`base/inline`), with head and body in one write. It serves buckets and the stores' low-priority reads. | The first set of runs above |
| **A store prefetches the MiB around a recent read,** once. | `BenchmarkArchiveReads` in `store/medialog`: 1,331 and 1,427 µs for each MB before, 769 and 850 after, in half the time. The full-size profiles give about 1,300 before. |
| A long gather goes on in writes of 512 KiB | Real size with TLS: 325 and 330 ms before, 270 and 280 after. The later set does not bear that out. Stores' answers use it too, and were not timed. |
| A key record is written without being looked for | One request of about 22 |
| What a packager sends of its archive is gathered. Channels with no rules of their own share their terms. | Not measured alone. They were 2 to 6% and 1.3% of a packager. |

Reading the disk was the surprise. The log bypasses the cache as it is written, and a small channel's copies lie far apart, so each was a request to the device.

| Processor ms for each MB, one run on a virtual disk | First read | Again |
|---|---|---|
| 12 KiB at a time | 5.8 | 0.7 |
| 72 KiB, as if a run held a slot's tracks together | 1.9 | 0.4 |
| 12 KiB, after advice for the 256 KiB or the 2 MiB around it | 1.5; 1.1 | 0.6 |
| 12 KiB, after mapping 2 MiB with huge pages | 3.0 | 0.3 |
| Bypassing the cache: 12 KiB; 72 KiB; 1 MiB | 4.3; 1.0; 0.13 | The same |

Prefetching may read what nobody then wants. It is kept to the newest 8 GiB and to once for each MiB, so at worst it reads what is written.

## On the mix

This is 250 channels of the mix on eight cores, at the default span, with buckets, for the minute in which one span is written. It is one run of each, an hour apart, and the second has other changes to packagers too.
The encoders and the source did the same work in both, and took 16% longer in the second. Stores' data was in memory, where prefetching gains nothing. Neither run had a bad slot.

| | Before | After |
|---|---|---|
| Archiving and fetching in two packagers' profiles, s: without TLS; with it | 18.9; 18.5 | 18.1; 17.5 |
| Serving runs in three stores', s | 10.3 | 12.2 |
| A packager's writes a second | 1,110 to 1,680 | 440 to 500 |

So packagers gained 5% as measured, or 18% against the encoders, and stores nothing. In the second run, a second's median and p99 of lag were typically 174 and 230 ms while spans were being written, and 167 and 215 while none was.

## Keeping off a store that is behind

- **A read that is not live goes last to a holder that is 150 ms further behind than another.** The rule is relative, so nothing changes when all are slow.
- **A store answers with the start of a run.** Holders change with the route and with moves. A run that no one store had whole was refused by each, and then read as 64 single segments, just when stores were in trouble.
  We first cut runs in the packager, by the sites that had voted. That cannot see a move within a site, and needed a guess about the third site. The store knows.
- **A span whose holders are all 500 ms behind is put off by half a span, once,** unless a store is short of room. Waiting for them would have no bound, and [would end in a rush](congestion-collapse.md).
  Making the next span wait too was tried. At a channel's end the waits then added up, to 29 s for spans of 10.

These have deterministic tests. Their effect on lag was not measured alone. A store has no limit on how many archives it sends to at once, other than its lanes for the disk and for each peer's memory.

## Tried and left out

| Design | Measured, against 12.0 to 14.4 ms for a small span | Why not |
|---|---|---|
| No reading back | 11.4, 11.5, 12.8 | It is what [finds a server that drops or cuts an object](bugs/bucket-answers-taken-on-trust.md). |
| A whole span in one run | 11.6, 12.4, 12.6 | It needs a shorter request and the version gate, for 7%. |
| One object for a span, as one track of the same bytes. That has a sixth of the segments too, so it flatters. | 7.8, 7.8, 8.2 | At most a fifth of archiving. It needs [a second layout in every tool](one-object-for-a-span.md). |
| Reading sockets 512 KiB at a time | No gain; 2% at real size | |
| Our own signer, with larger chunks and its key kept | By the profile, 8% of a real-size span without TLS | With TLS it would gain 2%. |
| No signature of the body without TLS | By the profile, a fifth | It is the only proof there that nobody changed the bytes. |
| Spreading spans over less than the stores' `retention` | Not run | Under the drills' 40 s, the last regions find about an eighth of spans freed, and copy them from another. Moving that to the stores would raise their burst by half. The default is 10 minutes. |

## What stands in the way

Of a real-size span with TLS, by `perf`, the cipher is 22% and copies in the program 16%, most of them in `crypto/tls` and the S3 library. The kernel's zeroing and copying of socket pages is 15%, and the checksums 6%.
A small span is 17 requests, each of which ends in a sleep. Only fewer objects would change that.
