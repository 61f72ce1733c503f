# What packagers cost under the Friday-night load

## The problem

A sixth of `scenarios/friday-night.yaml` took 16 cores of packagers and 12 of stores on separate machines, so the whole would take 167 against a target of 110.
Also, since [few workers](serving-cost.md) run the event loops, 64 clients that ask again at once got half the answers that `01d3ce3` gave them.
**That is mended. Packagers became 7% cheaper, and stores no cheaper, so the target is missed.**

## Where the time goes

Two profiles of four packagers on one of those machines give, roughly, in percent:

| | |
|---|---|
| Recording to S3: fetching, hashing, and the requests. A quarter of it was init segments, while channels were being created | 36 |
| Links, and the core's handling of their messages | 20 |
| The scheduler and its monitor | 11 |
| Walking all channels: ticks, sweeps, the reach, vouching and metrics | 9 |
| Changes of plan | 7 |
| Viewers and their manifests | 3 |

By the same profiles, what is paid for each recorded byte (sockets, the cipher and one hash) is about a sixth. The rest is paid for each request, message or waking.
So 0.45 is within the hardware's reach, but only with far fewer objects in the archive, which is another stored format.

## Changes, and what each gained

The load was that scenario's mix, viewers and watchers on 150 channels, with no faults, `archive_span: 10`, three stores, and two regions of three packagers that
recorded to a mock S3 server without TLS. Five builds ran at once on a quiet AMD EPYC, each on six cores, three times. Each row adds to the one above.
Figures are all packagers' processor seconds in 20 s. No run had a bad slot. The host took processors away during the first run.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before | 17.5 | 14.8 | 14.8 |
| Objects over 16 KiB have CRC-32C in place of MD5, pooled memory, and writes of 256 KiB | 18.0 | 14.1 | 14.0 |
| A sweep looks at the channels only when one may be due; the reach's keys and the records' digests are not worked out again | 17.0 | 13.9 | 13.8 |
| A link delivers for itself when the core is free | 16.9 | 13.8 | 13.4 |
| Fewer renewals of leases (not kept) | 17.3 | 13.8 | 13.7 |

Over TLS those objects also go without SHA-256, as larger ones always did. That gain was not measured.

## Clients that ask again at once

They never make a loop wait 2 ms, so one full worker served them all. Another now joins when none has run out of work for 2 ms.
This is `wrk -t4 -d2s` on one playlist under `lockstep up --channels 2`, on the 32 cores, with the builds in turn. Figures are thousands.

| | 64 connections: a second | A processor second | 512 connections: a second | A processor second |
|---|---|---|---|---|
| `01d3ce3` | 172, 173, 188 | 24, 24, 26 | 241, 262, 288 | 33, 34, 38 |
| Before | 67, 74, 64 | 55, 54, 67 | 231, 217, 271 | 69, 67, 84 |
| After 2 ms (kept) | 160, 171, 208 | 57, 60, 67 | 233, 249, 269 | 65, 71, 79 |
| After 8 ms | 166, 180, 191 | 59, 59, 71 | 226, 226, 254 | 66, 65, 76 |

The cost of an answer did not move, so 1.3 times nginx is still missed. nginx itself was not run again.

## What failed

- **Fewer renewals.** A watched channel asks four questions a slot. No lease passes its slot's end, so two of them gain under 100 ms each, which only viewers who poll can use.
  Renewing at most every 0.8 s, unless a request had lately found the View too old, halved a lone owner's questions. In a cluster they fell by a fifth, probably because proxies' renewals
  count as such requests. Neither packagers nor stores became cheaper. A tick's questions share one envelope, so we now think that envelopes are what costs.
- **One flush for all waiting envelopes** was not built: with links delivering for themselves, only about an eighth of that work still goes through the inbox.
- **Fewer requests to S3.** Reading each object back is what catches a server that drops or cuts it, so it stays. Writing an init segment without looking first would save
  one request in three, but cost more after every restart. It was not built.
