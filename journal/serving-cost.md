# What it costs to serve a decided slot

## The problem

On a machine of 32 cores, a packager that could use them all served fewer playlists for each processor second than one nginx worker. The manual's figure of 1.31 times nginx
had been measured with both held to four busy cores. A quarter of the archives' reads at the stores got 404. The aims were 1.3 times nginx, and 0.45 of `01d3ce3`'s
processor time with small channels, or 0.6 at real size. **Only the 404s and the cost of a long window are settled. The other aims are missed.**

## The floor

A polled playlist is one `recv` and one `send`. In a profile of the new code on a busy machine those two calls were 70% of the packager, at 70,000 playlists a core-second,
so no server that makes them can pass about 100,000 there. One saturated nginx worker with `open_file_cache` served 71,000 to 104,000 beside it. So 1.3 times that worker is about the floor itself.

With every track of 60 small channels watched, the profile is flat: the scheduler and its monitor 26%, viewers' sockets 12, the archive's files 9, the core 9,
rendering and compressing 8, fetches' bookkeeping 7, and growing stacks 4. Reaching 0.45 would take removing most of these at once.

## Viewers: fewer wakings

There was a goroutine for each of 32 event loops. Each slept after a request or two, and waking it cost more than the request. Three designs were considered:

| Design | |
|---|---|
| A loop naps for a millisecond when it runs dry | It gains nothing at a few requests a millisecond over 32 loops, and delays them all. Not built. |
| Move connections to fewer loops | A burst at a slot's end finds them gathered, and an HTTP/2 connection with held streams can never move. Not built. |
| Keep the loops, and let few workers take turns on them | One worker goes round the ready loops, and another starts when a loop has waited 2 ms. **Chosen** (`web/workers_linux.go`). |

`lockstep up --channels 2` on a quiet 32-core AMD EPYC, with `wrk -t4 -d2s` on one playlist, three rounds in turn. Thousands a processor second, and in brackets the median thousands a second:

| | 64 connections | 512 |
|---|---|---|
| `01d3ce3` | 22, 23, 22 (156) | 33, 34, 35 (241) |
| Timer slack alone | 22, 23, 22 (162) | 33, 35, 35 (262) |
| Workers, help after 2 ms | 54, 63, 59 (77) | 63, 71, 72 (228) |
| The same, after 6 ms | 52, 59, 61 (55) | 69, 72, 67 (144) |
| One nginx worker, `open_file_cache` | 51, 54, 66 (55) | 49, 57, 58 (55) |
| The same without that, as is its default | 41, 44, 45 (47) | 43, 39, 44 (42) |

The price: 64 clients that ask again at once get half the answers a second that they did, since they never queue for long enough to wake more processors. That has since been [mended](serving-encrypted-channels.md).
At 6 ms that is worse, for no gain. The p99 of every Lockstep row was 21 to 34 ms. A request that is stuck now holds up other loops too, until the next sweep but one starts a worker.

## Fetching and recording

- **404s.** The nearest store was asked first even if it had not voted, and with differing encoders it never has the copy. Its first 404 for a channel now puts it behind the voters for 30 minutes (`segments/misses.go`).
  In 20 s of a drill with 80 small channels, 2 of 642 recording reads got 404, against `01d3ce3`'s 205 of 757.
- **A row's small watched segments are one job.** Each had a goroutine, two turns at the core's lock, and one of 512 turns to fetch.
- **A failed bundle goes to the next store whole.** Before, all small segments were fetched alone for 5 s. In a starved cluster, handshakes for those connections were 8% of a packager.
- Held requests are reviewed by a few goroutines, and not by one for each channel. Init segments are parsed once, and a channel's terms worked out once for each catalog.
- Recording, its upkeep and the stores' scrub begin between segments' ends (`config/lull.go`). What that gains in lag was not measured.

`go run ./bench/packager -span 5 -regions idle,watched`, with `-channels 150 -scale 0.005` and with `-channels 10`. One run on the quiet machine, all builds at once, in core-ms a channel-second:

| | Small, no viewers | Small, watched | Real size, no viewers | Real size, watched |
|---|---|---|---|---|
| `01d3ce3` | 1.17 | 2.43 | 6.8 | 10.8 |
| Before these changes | 1.21 | 2.35 | | |
| Timer slack alone | 1.27 | 2.32 | | |
| All of them | 1.05 | 1.65 | 6.7 | 10.2 |
| And `GOMAXPROCS=2` | 0.95 | 1.48 | 6.0 | 8.7 |

The other changes were not timed one by one.

The gain is smaller where no processor is idle. With 100 small channels, and both whole clusters on five cores of a busy machine, three runs gave 0.67, 0.62 and 0.53 with no viewers,
against `01d3ce3`'s 0.66, 0.61 and 0.55. Watched, they gave 1.08, 1.04 and 0.91 against 1.23, 1.19 and 1.04.
**The first read's median was worse there**: 24, 26 and 28 ms against 14, 14 and 15. We did not find out whether the bytes come later or the listing sooner.

## A long window

Each poll of an output's own window worked out the catalog's terms and took the lock of a shared cache. A delta update is now kept with the slot's other manifests.
In `go run ./bench/origin -length 2s windows`, a two-hour window serves 60.2 thousand (59.3–61.1) a core-second, and the 20 s window 65.3 (64.9–65.6). The old code was not timed.
Its new test also showed that a window's start did not follow retention while the edge stood still, which is mended.

## What failed, and what is left

- **Timer slack gained a packager nothing that we could measure.** A build with cgo had never had it, and we expected a tenth. It stays so that both kinds of build behave alike.
- Two processors for the runtime gain 9 to 15%, but the first read's median went from 13 to 24 ms, and a rush of viewers would find no more. Not taken.
- At real size nothing changed. The time there is the cipher, the kernel's sockets and files, and wakings. The stores' code for serving regions is as it was.
- A span is still an object for each track and an index, each with two syncs. One object would save much of the 40% that files take of a small, unwatched channel at a span of 5,
  and a sixth as much at the default. It would change every reader, repairer and listing of the archive, and was not built. Nor were bytes pushed by the stores.

## Beside other origins

Ten channels of the same 720p30 pictures at 3 Mbit/s, in 2 s segments, sent frame by frame on loopback. All four ran at once on two cores of a busy machine, three times.
Lag is from sending a segment's last frame to its listing. Cost has no viewers.

| | Median lag, ms | Core-ms a channel-second |
|---|---|---|
| Lockstep: three stores and a packager | 22, 24, 25 | 28.6, 34.2, 30.9 |
| `01d3ce3` | 21, 24, 23 | 20.3, 26.5, 24.7 |
| MediaMTX 1.17.1 | 73, 88, 89 | 6.3, 6.5, 6.4 |
| Shaka Packager 3.4.2, with `--io_cache_size 0` | 146, 141, 140 | 5.3, 5.5, 4.6 |

The inputs differ. The others got MPEG-TS over UDP, which costs about two frames of waiting. Lockstep got CMAF over TLS at three sites, with a chunk for each frame, and synced it.
One of its stores costs about 1.4 times MediaMTX, where the aim was half. A fifth of Lockstep's time was the stores' first touch of their rings, which ends after a lap.
**It costs 1.3 times what `01d3ce3` did here.** A build from before these changes did too. The cause is [the control log's fixed cost](store-ceiling.md).
