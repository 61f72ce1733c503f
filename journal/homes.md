# Homes, guests and fetching once

Every packager followed every channel, and fetched each watched segment for its own viewers. The archive fetched it again.
A region took in 2.0 to 8.6 bytes for each one published, and a store's links grew with the cluster.

All figures here are from one shared 32-vCPU AMD EPYC over loopback, at a load average of 30 to 100 from other work unless they
say otherwise. Compare figures within a run, and not between runs. "Before" is the first release, running at the same time.

## A guest shares outcomes, not manifests

The plan was that a packager forwards requests to a home over HTTP, and merges those that it may. We did not build that. Each
kind of request would have needed its own rule for merging: blocking reloads, `start=`, a cache's period, gzip, parts. And a
hot channel's homes would still answer every track and spelling for every packager.

The core already had a way to learn rows from a peer, and to ask "is anyone ahead of me?". So a guest asks its homes what a
home asks its stores, and one message was added: `Vouch`. The guest's origin then works as a home's does.

- The rule is in the pure core, so the simulator runs it. Seeds with one region have a guest for each channel. It finds
  each of three planted bugs within nine seeds: trusting a home before having its edge, vouching for an old view, and never following the stores.
- Falling back to the stores is the same channel with more informants. No state changes hands, so no viewer can go back in between.
- A guest subscribes to **both** homes. That doubles a few hundred bytes a slot, and deletes passing over a home for manifests.
- The price: a guest holds the rows of each channel that it is asked for. With requests spread over everything, it follows
  everything, as before, but inside its region and at no cost to stores. Only routing by channel makes its cost follow its own share.
- A lease is discounted twice, so a guest has about 64% of a store's, and renews more often.

| Check | Result |
|---|---|
| `test/owners`: every track watched at all five packagers of a region, with a 1 MiB cache | 1.000 and 1.001 bytes fetched for one published |
| The same: a hot channel's first home is killed, and then its second is frozen | No failed request. The latest segment was in hand 2.1 s after its end, and 1.4 s in a second run. |
| `scenarios/hot-channel.yaml`, one run | No bad slot; worst lag 371 ms at the packagers that ran |
| `scenarios/starved-packager.yaml`: a tenth of a core for a minute, where its neighbours used a quarter; one run | No bad slot; worst lag 1,031 ms there and 606 ms elsewhere |

What we found on the way:
- Two packagers may each be the other's guest, and a mesh keeps one connection for a pair, so they would have replaced each other's
  for ever. Guests are accepted on a second mesh.
- On a reload the origin took a channel's `end` from the file for an instant, before the core corrected it. For a channel that
  nobody follows, nothing would have corrected it. It now keeps the decided end.
- `up` waited for every channel in every packager's status, which now lists only its own.

## Keeping a span, or fetching twice

`go run ./bench/packager -channels 16 -span 15 -rival EXPERIMENT -regions idle,watched,keep=memory,keep=none NEW OLD`, one run.
Each region has one packager. "Watched" is one viewer on every track, and its time includes serving them.

| Watched | Core-ms a channel-second | Bytes fetched for one | Peak MiB |
|---|---|---|---|
| Before | 12.8 | 1.90 | 426 |
| Fetch twice (`-keep none`) | 13.5 | 1.99 | 379 |
| Keep in memory (`-keep memory`) | 10.9 | 0.94 | 3,162 |
| **Spool to disk** | 13.7 | 1.00 | 327 |

The 0.94 is a span that straddled the end of the measurement. Memory is a fifth cheaper in time, but takes 175 MiB a channel at
half the default span, which would be about 17 GB for 50 channels. The spool costs what the second fetch did, and spares the wide
area and the stores, whose time is not in the table. We chose the spool. It needs a disk that takes the watched bitrate.

The spool first went through the page cache, and finding fresh pages was 17% of the profile. Large segments now bypass it. The
runs before and after differ by less than their noise, so that gain is not shown.

Writing the archive's objects as segments come was not built: an object starts with the digests of all its segments, and S3 needs
its size. Nor was fetching **everything** at its decision. For a track that nobody watches, that adds a write and a read of the spool,
a request for each small segment, and live priority for bytes that can wait. A stream from store to home has the same drawbacks.

## Processor time: the target was missed

The target was half of the first release's. [A second round](packager-wakings.md) has later figures.

| Core-ms a channel-second, now / before | No viewers | Watched |
|---|---|---|
| 20 real-size channels, span 6, with the first three changes below | 8.2 / 11.6 | 15.1 / 14.0 |
| 16 real-size channels, span 15, with all four | 6.3 / 10.2 | 13.7 / 12.8 |
| 300 small channels, span 5, quiet machine, first three; two runs | 0.94, 0.93 / 0.74, 0.78 | 2.31, 2.39 / 1.80, 1.86 |

The changes, which were not measured one by one:
1. The recorder reads into reused memory. With a heap of 50 MiB, fresh buffers had kept the collector at 14% of the profile.
2. Runs are 4 MiB and not 1.
3. A reader that knows the length of a body sleeps until up to 1 MiB has come (`SO_RCVLOWAT`).
4. Half a millisecond of timer slack, in builds without cgo. The runtime's monitor thread was 13%.

What is left at real size with no viewers: sleeping and waking 33%, making and writing files 27%, receiving and decrypting 22%.
For small channels, making files is 43% at span 10; the default span makes a third as many. Small channels cost a quarter **more** than before.
Profiles side by side show no one cause: each call to the archive now changes goroutine so that it can be abandoned, and there is more to
allocate and to read from links. With all four changes, 50 small channels on a busy machine cost 12 and 20% more. Fewer files would need a format with one object for all tracks.

Three runs at 25 real-size channels on a quiet machine are not counted, because the first release's cluster gave its viewers 503s. One
small run is not counted because that cluster fell 40 s behind.

## The other interfaces

| Now / before | |
|---|---|
| First read, asked 20 ms after the listing, median; real size | 13.5 / 56 ms, and 13.9 / 95 ms |
| The same, small channels, quiet machine | 18 / 30 ms, and 25 / 29 ms |
| `clip` of two minutes at real size | 1.03 / 1.15 s |
| `start=` over 6 hours, none of it in memory; median of three rounds, run in turn | 45 / 24 ms |
| A late region archives 1.6 GB | 8.8 / 10.0 s; the recorder's pace sets both |

The first read was the worst, and is what fetching watched tracks at their decision mends. `start=` has become slower, and was left so.

## Status

A packager now reports only its home channels, and nodes gzip their answers. With 4,000 channels on 88 **simulated** nodes, which
answer from memory, they send 0.8 MB, the console's page gets 0.55 MB, and a report takes 0.19 to 0.26 s on two cores.
