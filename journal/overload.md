# When uploads queue

## The problem

4,000 channels on one machine ran clean in one run of three. Even clean runs sent 3.6 to 7.4% of the media between sites, and the drill's
relays reached their 20,000 files. We then broke things on purpose at that load, on 32 virtual cores (AMD EPYC), with 1,000 channels a store.

| What we did | What it showed |
|---|---|
| Nothing | Stores fetched copies that were waiting in their own encoders' queues. Each fetch took a new connection. |
| Paused every store for 8 s | 3,791 and 6,188 of 82,000 watched slots became gaps, **though every encoder still had them.** The judge excused all but 47, because the stores had been down. |
| Ran 96 busy processes for 10 s | Every slot of 12 s was a gap. The source had starved and skipped frames, and the judge rightly excused them, but said nothing. |

The gaps came from counting rounds ([simulator.md](simulator.md#resends-after-a-restart)): a store gave up on a track that had sat out two rounds
of resends. A log of each expiry showed round 3 after one second, when most tracks had had no turn. Four encoders feed a store, each at its own
pace, so there are no rounds. The simulator has one encoder a site and a few tracks, and could not have shown it.

## Options

| Option | For | Against |
|---|---|---|
| The encoder says what it still has to send | Exact | Only the stand-in could, so the guess is needed anyway |
| A longer deadline for all | Simple | Every true gap would break promise 5 |
| Shed load by giving slots up | Stays live | Loses media to keep time, which is the wrong way round |
| The store infers a queue from many late uploads | Needs nothing of encoders, and covers overload with no restart | A wrong guess holds up other channels' gaps |

We built the last. Each late upload adds 10 ms to a credit of at most 500, and while there is credit a missing copy counts as arriving.
After a start, all tracks also wait for as long as resends keep coming.

| At 4,000 channels, one run each unless there are more figures | Before | After |
|---|---|---|
| Media between sites, no fault | 7.4, 4.6, 3.6% | 0.30%; on the quiet machine 0.29 and 0.39% |
| Files open in the relays | 20,000 | 345 |
| Stores paused for 8 s: gaps | 3,791, 6,188 | 0, 0 |
| The same: seconds until the last playlist moved | 8.8, 14.1 | 8.7, 10.3 |
| 96 busy processes: bad slots; gaps | 703; 15,672 | 0, 0; 0, 0 |

The second column also has media files made ahead ([media-log.md](media-log.md)), and in the last three rows a source with a higher priority. We did not measure
them apart. Without that priority, the catch-up starved the source and lost one slot everywhere. The catch-up kept all 32 cores busy, so
5 s needs more of them, not another order.

## Small fetches share a connection

We expected HTTP/2 to cost more for each request, and to pay only in a storm. It was cheaper in a steady state too. One run each:

| | A connection each | Shared under 64 KiB |
|---|---|---|
| 2,000 channels, encoders differ: lag p99.9; stores' cores; relays' files | 815 ms; 5.3; 10,393 | 603 ms; 4.5; 105 |
| 3,000 channels, one site and another's encoders dead: worst lag; files | 3,426 ms; 8,435 | 1,551 ms; 269 |
| 50 real-size channels return over 5 Gbit/s, two runs; the first column is older code | 4.9, 4.9 s | 4.7, 4.6 s |

## What we had wrong

Two reviews, by models that had not written the change, found the first three.

- **Any late upload counted.** Thirty tracks that repeated old uploads held another channel's gap for 26 s. Only a first try at an undecided slot counts now.
- **Any resend kept all tracks waiting.** One slow track held the rest for 27 s. It now takes two channels, and two slow ones still can.
- **The judge's new rule covers only drills on one machine.** Elsewhere it cannot tell whether a site's encoder outlived its store.
- **A bound on a slot's age ended the wait.** Old slots merge into one run whose age is its newest slot's, so it never did. The wait now ends with the live window.

## What is left

One run of three on the quiet machine still fell behind as the archives began, with 17% of the media crossing between sites and one avoidable gap. It was the first on its
machine, and the host kept its processors waiting for 325 s, against 20 and 61 in the others. A store still fetches a queued copy one segment after a peer's
offer, and archives do not yield to a live edge that is behind. Neither was tried otherwise.

[congestion-collapse.md](congestion-collapse.md) has what was done about overload that lasts.
