# A packager's fourth round: the mix is flat, and an aged archive is not

The aim was to halve packagers' processor time on [the mix](the-mix-measured.md). **It was missed.** The mix gained a few percent.
The large gain was in work that no run of a minute does: listing an archive that is days old.

## Where the time goes

This is `perf` on four packagers of 500 channels, with spread epochs, `archive_span: 5` and archives in memory. Each took 0.42 cores. It is one run of 20 s.

| Share | Work |
|---|---|
| 22% | Bytes: pages of the files in memory 10, decrypting and receiving 8, two checksums and two copies 4 |
| 14% | The scheduler and the runtime's monitor. Processors were started 1,700 times a second, and half of them found nothing to do. |
| 13% | Each archive object, whatever its size: its files and its layout |
| 13% | Rows, answers and the core's timers |
| 9% | Viewers: requests, manifests and encryption |
| 7% | HTTP's client, apart from the bytes |
| 6% | The collector |
| 6% | Metrics, scraped every 2 s over a new connection, and the private port |
| 5% | The archive's looks and reports |
| 5% | The rest |

Outside the bytes and the kernel's switching, no function has 2%.

## Method

The four packagers of a run do the same work, and their times are within 5% of each other. So a change was given to one or two of them, and the others were its control, on the same machine at the same time.

## Listing an aged archive

A packager lists a page of each channel in every seven spans, to find objects that have gone missing. A page is a thousand names of each track and of the indexes. In a benchmark's young archive it is nearly empty.
`go test ./internal/archive/spans -bench Aged -cpu 1` lists a channel that has a week of recordings. The bucket is a stand-in that answers with Amazon's fields. These are alternate runs on a busy machine.

| | A page, ms | Allocations | Cores for 500 channels at the default span, by arithmetic |
|---|---|---|---|
| S3, before | 148, 163, 185, 188 | 728,000 | 0.20 |
| S3, with entries cut down to their keys | 52, 55 | 152,000 | 0.06 |
| **S3, with keys lifted out before the library decodes** | 14, 15 | 40,000 | 0.02 |
| Folder, before | 23, 33, 33, 34 | 133,000 | 0.04 |
| **Folder, after** | 22, 23, 23, 27 | 90,000 | 0.03 |

So with S3 this was about half as much again as all else that a packager does. The library decodes XML by reflection into a large structure, and by default asks for each object's owner.
Its per-page call takes no context, and a request of our own would need its signing and retries, so the transport lifts the keys. A server whose entries are laid out otherwise is decoded as before.
Both kinds also gain from names that are made without `fmt`, and made once. Most of what is left for a folder is the kernel reading it, and the lead track's holds a record for each key period.

All channels started together, so all listed in the same span of every seven. Each now has its own. Listing less would be cheaper still, but the manual promises a pass over a month in five hours.

## The other changes

| Change | Its own gain |
|---|---|
| **Leases are renewed once in a slot for blocking reloads.** Each slot had three renewals, of which two added 60 ms that such a viewer never uses. | A packager's questions fell from 500 to 280 a second, and three stores answer each. About 2 points of a packager. |
| The edge checks only new rows for their init segments, status skips windows with no gap, and a fresher View keeps its record | About 1 point, which is near the noise |
| **Bodies go to S3 over TLS in 128 KiB writes,** as they did without TLS. Each record of 16 KiB was a system call. | Client and stand-in server together took 31 and 32 ms for 26 MiB, against 34, 37 and 39. For 400 KiB it was 0.56 against 0.58 to 0.63. For 4 KiB it was 0.12 against 0.09 to 0.11. |
| **A range from another region keeps its connection.** Readers stopped at their last byte, before the answer's end, so the connection was closed. A copy also reuses its buffer. | 20 reads take one connection, and took 20. Handshakes had been about 3 points in a run where regions copied from each other. Over a wide area each also cost two round trips. |

We first renewed no lease at all for blocking reloads, since they wait anyway. But their answers get `max-age=1` only while a lease has room for it, so one renewal stays, just before the slot is due.
The price: other viewers' requests no longer find the leases that blocking reloads kept up. A lone viewer who polls such a channel waits a round trip about once in 10 s, as it would with no other viewer.

## The result on the mix

Two packagers had all these changes and two had none. No run had a bad slot. South is the furthest region, and without any change takes 4 to 5% less than the others.

| Run; stolen | Cores with the changes | Without |
|---|---|---|
| 1; 0.7% | 0.409, 0.414 | 0.425, and 0.408 in the south |
| 2; 4.4% | 0.410, and 0.422 in the south | 0.442, 0.444 |
| 3; 4.1% | 0.411, and 0.412 in the south | 0.438, 0.444 |

That is **3 to 7% less,** and in the south 0 to 2%. Its questions fell only to 390 a second, which is not explained. One run with the changes everywhere, through a site's loss and return, had a p99.9 of 350 ms and a worst of 469.
`bench/origin playlists` served 60, 66 and 69 thousand a second for each core, against 61, 67 and 71 before. Its other cases were not run.

[Huge pages](huge-pages.md) cost a young packager 2 points, so we tried without them. Two packagers then took 0.43 cores against 0.39, and they stay.

## What was tried and left out

| Design | Measured | Why not |
|---|---|---|
| One processor for the runtime | 0.38 cores against 0.46 | Early in the run, 136 of its slots were listed over 500 ms late, and none of the other three packagers'. Live work queues behind the archive's. |
| Two processors | About 5% less, in one run | It is near the noise, and a crowd needs them all at once |
| No goroutine for each call to a folder | 2 to 4% less, with the guard against hung mounts simply removed | A design that kept the guard would gain less, and a sixth of that at the default span |
| Collecting half as often | Not run. The profile gives 2.5 points, for 110 MB. | That memory costs more than a hundredth of a core does |

## One object for a channel's span

This was the last chance to change the stored format. **It stays as it is.**
At span 5, objects cost 13% and perhaps 6% more in wakings, so one for all tracks would save up to 14%. That is twice [the earlier estimate](one-object-for-a-span.md).
But at the default span it would save about 2%, and a run with that span bears it out: layout and names took about 3% there. Listing was the better argument, since a page would be a seventh as large, and that is now 0.02 cores.
Against that stand two layouts for ever in listing, deleting, erasing, verifying and salvaging, and objects that no longer play. What it would still save is requests that S3 charges for.

## Left

- Retention's mark moves for all channels at once, so they all delete in the same few seconds. Deleting took about 6% at span 5, in one run of 150 channels.
- No packager was profiled against a real S3 server or on a real disk. The changes do not touch how files are written.
- A [large cluster's](cheaper-rig.md#friday-night-on-32-cores) packagers cost more for a channel. With 600 small channels, 300 viewers and eight packagers in each region, each took 0.135 cores for its 75.
  Each also follows as many again as their second owner, and serves others as a proxy. That was not profiled, so their shares are not known.
