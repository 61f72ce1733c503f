# Many small channels on one store

## The problem

The first run of 4,000 mixed channels, with 250 on each 4-core store, failed. Median lag was 654 ms with no fault, slots were up to 34 s late,
and nine gaps were avoidable. [lag-through-a-loss.md](lag-through-a-loss.md) has that run. This entry says why.

Groups share nothing, so we ran one group of 500 channels on 17 to 23 separate machines, with the same load on each and the profile's delays.
Encoders differ. Every figure is one run, in ms, and the machines differ in speed by up to two times.

## What the old records showed

The series of lags looked like a cluster that had run away. It was not. We looked up the stores of every channel that stalled for over 7 s in three regions or more.

| | Channels |
|---|---|
| Stalled | 732 |
| Of the 250 or so on each of four stores | 248, 213, 200 and 99 |

The same channels stalled under slow disks at one site and through the power loss at another. So four stores of 48 were short of time all along, and
that showed only when their site became one of the last two. We have the logs of two of them. Theirs were the busiest machines of their site, and their encoders' uploads timed out in their queue, by thousands on the worse one.

All eight gaps that the report names were small tracks whose only copy was at such a store's site. One other site had a drop-out, and the third was
without power. When that came back, the two agreed on a gap, since time wins over a site that is slow.

We made it happen again by giving one store and its encoder a single core. A trace showed the only copy reaching its store 4 to 11 s late, and one avoidable gap.
**That store did not count as behind.** The stand-in has at most 128 small uploads under way, so the queue was in the encoder, and the store's ticks came on time.

## The causes

**Reserves held up the queue.** The first track of each channel was decided in 150 to 310 ms in the median, while playlists took 477. Small tracks are sent whole, in turn, and a route's third site
answered none until the other sites had decided it. So a third of the turns waited for uploads that stood in other sites' queues. An upload under 64 KiB is now saved at once.

| 250 channels on 4 cores, no fault | Median | p99 | p99.9 |
|---|---|---|---|
| Before | 477 | 867 | 982 |
| Small uploads are no reserves | 372 | 650 | 802 |

The archives went from folders to a mock S3 server between these runs, so the packagers' work was not the same.

**Probes took the voter's lock.** Each `/healthz` walked every channel, and each observer asks each store four times a second. With two observers that was 2 to 4% of a store's
time. The large run had sixteen. That is probably part of why its median was 654 and the small one's 477, but we did not measure it. A finding now serves all probes for 100 ms.

**The ring was shorter than a segment.** It held 4 s of ingest, and half of the bytes were in segments of 6 s. So the live edge was read from the disk.
The ring now holds two of the longest slots, and a small copy is written in one piece. With a site lost, disk reads for single segments were 3.5% of a store's time before, and 0.4% in a later run
with half the channels on a store. Their gain in lag was not measured apart.

**The backlog went first.** The stand-in's queue was ordered by slot, so old uploads took up to 96 of its 128 turns, and live ones aged into the backlog while they waited. Live ones now go first.
This did not rescue the store with one core: its channels were still up to 11.7 s late, against 11.8. It is short of time with no backlog at all.

**Nobody blamed a late sender when only two sites were left.** Each of its slots waited out the route, and then took a ballot. Now a site whose own uploads begin late in two slots running
shuns itself as a sender. Two stores had one core each, through a power loss, and swapped builds between two runs:

| Median, p90, p99.9 | Without | With |
|---|---|---|
| The first store's channels | 660, 1,500, 2,490 | 630, 970, 2,950 |
| The second's | 650, 1,290, 1,910 | 610, 1,040, 1,740 |

It helps the middle of the tail and not its end.

## What is left is the burst

A store with 250 such channels takes about 1,400 uploads as each even second ends. An execution trace shows it running on 2.5 cores for 320 ms, two thirds of that in ingest.
The stand-in takes about 200 ms of processor time in the same burst, and the machine's tunnels more than half a core on average. Ingest's profile is flat: the kernel 15%, TLS, parsing, the digest and the core
each under 10%. We found nothing there to halve. So the lag follows the number of tracks for each core, and the fix is in the layout.

| Median, p99.9 | Rolling restart | Slow disks | Power loss | Bad slots |
|---|---|---|---|---|
| 250 channels on 8 cores | 288, 723 | 340, 2,156 | 365, 2,151 | 0 |
| 125 on 4 cores | 285, 587 | 313, 655 | 346, 757 | 0 |
| The same, a later build | 273, 616 | 266, 514 | 310, 734 | 0 |
| The same, other machines and a still later build | 274, 640 | 286, 763 | 304, 576 | 0 |

The first row lacks the changes to probes and to shunning, and its second window reaches into the power loss. The cores are the same in all. But a machine carries about 1 Gbit/s, and with a site lost the larger stores sent over 0.8, most of it to archives.

At real size, 50 channels on the same twelve stores had 192 and 548 steady, and 286 and 721 with a site cut off for 60 s. The worst slot was 1,070, and none was bad.

## The gaps are not gone

With two stores on one core each and a drop-out every minute, the later build made three avoidable gaps in one run and none in a second. All three slots ended as the lost site came back.
The site with the drop-out had given up, and the returning one agreed 2 to 3 s after the slot's end, while the holder was live and still owed its copy. Had the third site stayed away, the slot would have waited.

We tried having a site that has just met a live peer wait up to 10 s for it, on slots from before the meeting. In the simulator one seed of 600 then broke promise 5,
with two sites healthy and a slot undecided. So it is not in the product: keeping this copy means promising less about the first seconds after a site's return.

## Wrong guesses

- We took the long stalls for storms of handshakes and resent uploads. Handshakes were about 1% of a store's time.
- We thought that a sync for each small segment was the cost. Syncs are shared, and fewer uploads waited for them than for the lock or a core.
- Our first trace followed only each channel's first track. That one is streamed, so the stores looked on time.
