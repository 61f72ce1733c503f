# Catching up after a pause or a lost disk

## The problem

"Back within 5 s of a second site" failed with real processes: 6 to 13 s at 400 channels on a busy machine. At real size a
returning site fetched its window oldest first. A refill could leave a segment at one site for 27 s, and nothing looked
for bad blocks.

All runs below were on 32 shared cores, with load averages from 5 to 100. A time is from a store's restart to the last
watched playlist's listing: the drill's worst lag while promise 5 was not owed, less the outage.

## Where the time went

We logged each store's queues four times a second.

| Part | Seconds | |
|---|---|---|
| Links come up, and offers are heard | 0.3 to 0.9 | A peer now repeats all its open slots when a store comes within reach, not each on its own timer. |
| Encoders resend 11,000 small segments to a store | 1.5 | Within the start delay |
| The start delay | 2 | A lone peer's copies are fetched during it. If every store restarted there are no offers yet. |
| Ballots and 12,000 fetches for each store, when encoders differ | 1.5 | Bound by the processors |

The old code started 1,024 fetches at once, in the order that it met them. In every 400-channel run with differing encoders
the drill's relays reached their 20,000 files, and fetches that heard nothing for a second were given up and dialled again.

## What we built

Overdue live slots queue for each site, newest slot first across all channels (`store/catchup.go`). Finishing one channel
at a time would bring the first ones back sooner, but they would fetch slots that leave the window before the last channel
needs them, and the promise is about the last. Each lane but the live one keeps only as many bytes under way as arrive in 400 ms
(`store/flow.go`). Older slots and repairs trickle until the queue is empty.

400 channels at a bitrate scale of 0.005, 200 to a store:

| Case | Before | 256 fetches at once | 512, which we chose |
|---|---|---|---|
| Every store down for 17 s, encoders differ (`kill-stores.yaml`) | 3.7, 5.7, 7.7 | 3.6, 3.9, 4.3 | 3.8, 3.8, 3.9, 3.9, 4.9 |
| The same, and one site stays down | | | 3.8, 4.2, 4.4, 4.4 |
| Two sites down with their encoders, one back | 2.6 | 3.2, 3.4 | 2.4, 2.4, 2.6, 3.1 |

With 256, a round trip of 60 ms sets the time. The first row's last cell is the final code. Four earlier runs with 512 took
3.9 to 5.5 s; in the one over 5 s the relays were out of files. A catch-up then also began the habit of prefetching at both
other sites, which it no longer does.

50 channels at real size, with two sites down for 23.5 s and one back:

| Link | Before | After |
|---|---|---|
| No limit | | 2.5 |
| 5 Gbit/s | | 4.3, 4.5, 4.6 |
| 4 Gbit/s | 6.1 | 4.9, 5.3, 5.3 |
| 2.5 Gbit/s | | 6.7 |
| 1 Gbit/s | 22.1 | 11.5 |

Nine slots of 195 MB must cross in the 4 s that remain once the link is up, so no order can do with under 3.5 Gbit/s.
These runs used builds that size a media file without allocating it. In memory, allocating 1 GB held the first fetches
for 0.4 to 1.6 s, and 4 Gbit/s then took 5.9 to 6.6 s, against 6.6 before. With no limit it took 2.9, 3.1 and 5.2 s.

| What failed | Why |
|---|---|
| Catch-up fetches on the warmed HTTP/2 line | On a full link it gets one connection's share for 24 fetches. They timed out, and 2.5 Gbit/s took 8.4 s instead of 6.5. |
| A pool of at most 256 connections for catching up | 3.6 and 5.6 s, and more connections in all, since live fetches then dial their own. |
| Telling peers of copies during the start delay | Not built. An offer is not safe then, so it needs a new message, which an older store refuses with its whole envelope. The processors are busy with resends for most of that time anyway. |

Later, an audit run at 400 channels took 6.7 s after every store had been down, on a machine with 342 runnable threads. To see whether the code had got slower, we ran
`kill-stores.yaml` at 400 channels with matching encoders on the idle machine, in turn: 3.9 and 3.4 s at `27d919b`, and 3.4 and 3.6 s at `3f0f087`. The audit's failure stands.

## On small machines

All of the above had 32 cores. The audit's run on separate machines of 4 cores, at `5e7934f`, was the first there to take two sites' power with 400 small
channels. Live HLS came back after about 7.5 and 13 s. The survivor's own encoder dropped frames meanwhile, so we suspected the processors and not the link.

To reproduce it we pinned the survivor's store and the returning one to a core each, in a drill with two sites down for 23 s. Seconds until the last playlist moved:

| Build | Runs |
|---|---|
| A request for each of 31,000 segments | 10.1, 10.1 |
| Small segments share requests, 64 to one | 5.8 |
| And runs that only wait are stepped and repeated once a second | 3.6, 6.0 |
| 16 to a request and half as many under way, after a review | 7.2, 8.3, 7.9 |
| And the two changes below | 6.5, 7.5, 6.7 |

We took the 3.6 for the answer, and it was luck: once a store falls behind, the cost of being behind keeps it there, so runs scatter. The review had found that 64 reads in
a row could pass for a silent peer on a slow disk, and that a failed bundle left four times the requests in flight. We kept the safer sizes at about a second's cost.

A log of fetches then showed none at all from 3 to 4 s. The store's uploads were queueing, so it waited a segment for its own copies, counted from when it could first
vote and not from the peer's offer. The sweep also looked at every waiting run on each tick. What is left is flat: 40% in the core, 10% in TLS handshakes, and the rest in HTTP.

**It did not cure the separate machines.** The same faults on `8c82e6a` took 9.7 and 7.6 s after two sites lost power, against 8.0 and 13.0. After all three did,
they took 10.9 and 8.9 s, against 5.0 and 5.2. That case fetches almost nothing: it is some 26,000 gaps, each with a ballot of its own. The sweep's change was the
one that touches it, so we pinned three stores to a core each and killed every site for 18 to 20 s. Worst lag, less the outage:

| Build | Seconds |
|---|---|
| The sweep skips tracks with nothing due | 1.7, 2.1, 3.4, 4.1, 5.6 |
| It looks at all, before and after the other changes | 1.9, 2.6, 2.6, 3.5, 3.7, 3.8, 3.9 |

That is weak evidence, but the skip had shown no clear gain either, so we took it out. The second cluster may also have been slower, and its sites came back at another
point of a slot. What cured it is in [falling-behind.md](falling-behind.md).

## Refilling

An outcome names the sites that held the bytes when it was decided, which is usually the two fastest. A store now tells its
peers when it gets the bytes later, and they remember that in memory. A refill asks any peer that is not known to hold a
segment, waits 300 ms, and fetches first those that nobody else has claimed. Adding the sites to the outcome itself would have been
simpler, but a lost disk at the slowest site would then refetch everything.

It does that now after all. Each store has its own list of holders, and the simulator found two lost disks in turn that each learned a list
naming the other, which left one copy. We first had a store that forgot ask both peers about every segment that did not name it. A review
showed that the doubt came back at each restart: with 300,000 such entries and a busy peer, the questions overflowed and it refetched 274,423.
Storing the answers needed a new field and a budget. Naming itself a holder of all that it may have forgotten needs neither, and costs the
slowest site the background refill that the other two already paid.

We first counted on the answers that a new store gets anyway. It learns its whole history from the nearer peer before the
other's link is up, so every segment looked alone.

At 400 channels with 55 s of history, a store that came back empty owed 33,234 segments. The 408 that were at one
site only were fetched 1.5 s after its start, and the rest by 8.3 s. The worst live lag was 304 ms. This was one run.

## The scrub

Reading everything before it is archived would read as much as ingest writes. A bad block matters only if a segment is at
two sites, so the scrub has a fixed rate and takes those first.

| Load | Read | Processor time |
|---|---|---|
| 200 small channels a store, in memory | 256 copies a second | 0.4% of a core |
| 12 real-size channels whose encoders differ, on a disk | 8 MiB a second | 0.7 to 0.9% |

In three pairs of the second, median lag was 171, 173 and 173 ms with the scrub and 168, 177 and 176 without. The worst
was 310, 215 and 300, against 196, 300 and 321.

A fixed rate was not enough. The audit flipped a bit in every 32 KiB of one site's media, with six real-size channels whose
encoders differ, and emptied another site's disk 20 s later. At least 80 listed segments were lost: they came at 12 MB a second,
and the scrub read 8. Scrubbing at the rate of ingest would still read each copy only once, perhaps before its damage. But a sample
is enough to notice damage like that, so the first bad copy now makes the scrub 32 times as fast for 30 s. The same audit run then lost nothing.

A review then found that only the first pass reached the device. Later ones were answered from the page cache, and neither the tests
nor the audit could tell, since they corrupt files through that cache. The scrub now has the range dropped from the cache first.

A drill cannot show the benefit as a verdict, since its judge excuses a segment once two sites' disks were harmed.
`TestScrubHealsACopyThatNobodyReads` shows it.
