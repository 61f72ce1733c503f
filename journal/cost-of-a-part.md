# What a part costs

## The problem

Four parts to a segment took 2.4 times the processor time of none, against an aim of 2, and 400 such channels overloaded one machine
([parts.md](parts.md)). At a twentieth of the reference bitrate the bytes are the same either way, so all of that is the fixed cost of a track's slot.

The load is `scenarios/northwind-parts.yaml`, cut to 24 or 26 s. Encoders differ. A run that short records one archive span or two, by the
phase at which it starts. So whole processes differ by up to a fifth from run to run, and profiles say more about a single change.

## The floor

A channel-second has 12 tracks' parts, each uploaded to three sites. With the 31 µs of a least TLS request and its answer, that is 1.1 ms if each is a request.
It is 0.5 if a part is one record of 9 µs within its segment's request. Three stores took 16 ms, so no single step was near its floor, and the profile was flat.

## What was built

| Change | Why |
|---|---|
| **Chains.** The stand-in sends a segment's parts in one chunked request, as low-latency encoders usually do. One whose habit is whole uploads still sends each by itself. | Ingest could already cut them. |
| **Bundles.** A packager asks a store for small live segments together: at once after a lull, and then every 10 ms. What a bundle does not bring is fetched alone. | Each watched part was a request, with four goroutines. |
| Outboxes and batches keep their memory, dialled links use our own sockets, and a store adds up its bitrate every 100 ms and not at each tick. | 1 to 2% each in the profile. Their gain was not measured apart. |

Seconds of samples in 16 s, with 120 channels on 8 cores, one run each. The last two columns have other work on uploads too.

| | Before | After | After, with no parts |
|---|---|---|---|
| Stores: reading requests' heads, and answering | 4.5 | 0.5 | 0.3 |
| Stores: ingest | 6.5 | 8.1 | 3.8 |
| Stores: serving copies | 3.5 | 1.9 | 1.6 |
| Stores: under the core's lock, which overlaps ingest | 6.6 | 5.6 | 2.0 |
| **Stores in all** | 34.0 | 25.9 | 16.2 |
| Packagers: fetching | 8.9 | 4.7 | 2.4 |
| Packagers: writing their archives | 9.6 | 10.3 | 13.1 |
| **Packagers in all** | 33.8 | 29.3 | 22.4 |

Ingest rose because the wait for the next part, and its read, now happen inside it. Chains alone, at 400 channels on a quiet machine, three runs each, took
the stores from 6.2–6.4 cores to 5.4–5.5, and each encoder from 0.43 to 0.28. Part of the stores' gain may be phase. A store of 200 channels needs about 130 MiB more, for a connection to each track.

[low-latency.md](../docs/low-latency.md) has the final runs. The stores are at about twice the cost of none, and the packagers a little over. Their
viewers make 3.5 times the requests.

## What went wrong

**Chains brought back the storm of handshakes.** With 160 channels on 8 cores, which is too many, each track opened a second and a third chain while its first was
unanswered. Stores had 3,000 connections for 960 tracks, and a quarter of their time went outside any handler, mostly on handshakes. Now a track has one chain at a time. A store earns more than 128
by answering, and loses them by silence. Other parts take turns on a few connections, as before. That overload, run once more, peaked at 1,700 to 1,900 open files, but still broke promise 5: 2,672 bad slots, against 4,676.

**A request could be confirmed for slots that were lost.** Its answer waited only for the sync of the core's newest life. If the votes log failed between two
of its parts, the earlier ones need not have been durable. Any encoder that sends several slots in one request could have met this. Such a request now gets 503.

The simulator's first sweep had 16 failures in 1,500 seeds. Its drafts took their slot from their request, which had moved on. With that mended, 6,500 fresh seeds had none.

## Not built

| Option | Why not |
|---|---|
| A channel's slot as one vote and one record | All of the core is a fifth of a store, so it could gain about a tenth. |
| Small copies pushed with the offer | Streams are ordered before the slot ends, so no round trip is left to save, and fetching is 3% of a store. |
| One request for all of a channel's tracks | No real encoder does that. |
| The slate on a channel with parts | A playlist names its init segment before a segment's first part, and the slate has its own. A slate for just the wholly lost segments would not reach those who follow parts, who are the ones at the edge. Slate parts among real ones would make a segment whose bytes depend on the packager. |

Channels without parts gain little from any of this: their small segments were one request each already.
