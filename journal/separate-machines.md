# What separate machines showed

One machine hides the network, real power loss, and anything that depends on having many nodes. These are the runs on
virtual machines, the failed ones included. Their traffic goes through tunnels that use the machines' own cores.
Later figures are in [full-size-runs](full-size-runs.md).

## Power loss and partitions

400 channels for 640 s, with 30 faults drawn at random: 18 power losses (three of all sites at once) and 12 partitions.
No bad slot, and a fifth of all listed segments read again at the end were unchanged. The only gaps were the 7 slots in which
no encoder had power.

## Real size, first try: failed

8 stores and 15 encoders a site, 8 packagers a region, SeaweedFS as each region's archive, 150 s.

- The observers that made the manifest load also read segments, 3 Gbit/s each, and timed out. They reported 231 bad
  slots. That was our setting: a floor on sampled bodies, meant for small clusters.
- The object store had put a bucket's volumes on only some of its machines, and fell behind. A channel's owner was then
  late, so the next packager in line wrote the same object, and then the next. **Takeover multiplied the load on a store
  that was already too slow**, and no region recovered. One machine could not have shown this. A packager now takes over
  only from one that is dead, or alone in trouble ([archive-load.md](archive-load.md)).

## Real size, second try: no bad slot, and a long tail

With Ashford down the median lag was 288 ms and p99 439 ms, but p99.9 was 1,290 ms and the worst 1,709. About 0.8% of
slots then need a repair, since a drop-out at either remaining site leaves one copy.

We guessed at the disk, or at archive traffic in the way. It was TCP. Between two stores 50 ms apart, one 1.8 MB
segment took:

| Connection | Three tries, ms |
|---|---|
| New | 713, 1,194, 1,318, of which 117 to 138 was TCP and TLS set-up |
| The same one again | 120, 238, 258 |
| A third time | 104, 195, 198 |

Matching encoders send no media between sites, so the connections that a repair needs are cold exactly when it needs them.

| Option | Against |
|---|---|
| Keep a pool of ordinary connections warm | A repair takes six, and any of them may get the largest track. Warming them all costs six times the bytes. |
| Start the fetch in mid-slot, from the peer's unfinished upload | A second way to read a copy, and no help when the drop-out ends the slot. |
| Set the socket's receive buffer | It turns off the kernel's tuning, and is capped at 208 KB on a default host. |
| One HTTP/2 connection to each peer, warmed once with padding | Two slots of padding for each pair of stores at each start. A stuck one could make a good peer look bad, so it is used only within 1.5 s of answering a probe. |

Only the last was built then (`storenode/lines.go`); the second came later, in [prefetch.md](prefetch.md). In the next run at real size p99.9 over the whole run fell from about
1,100 to 665 ms, and the worst slot from 1,709 to 1,084. The encoders had also moved onto the stores' machines. These hosts use BBR.
Under a congestion control that shrinks an idle connection's window, set `net.ipv4.tcp_slow_start_after_idle=0`.

## 4,000 channels on 102 machines, restarted in turn

In the first run the observers reported 62 avoidable gaps, all in one slot and at all three sites alike. The tunnel device of the source's
machine, which carried 60,000 datagrams a second, had counted 78,184 dropped packets. We had not read that counter
beforehand, so we ran again with the same build and load, reading it before and after. It did not move, and there were no gaps.

In that second run one segment read, of some 200,000, got a 503 from a packager in the moment that it was being stopped.
The restart took 0.2 s, too short for the judge's probes to notice, so the judge counted a bad slot until it was told of that restart.

## The soak, first try

Memory, goroutines, files and disk were level over the hour, but the run failed. When the dead site came back after 50
minutes, one of its two stores could not listen: on that machine its port lay in the range for outgoing connections, and
one had taken it. The judge took the site to be back, and counted 10 avoidable gaps; the seven channels that it named
were all that store's. The soak now runs where the ranges do not overlap.

## A gap after a three-way partition

The audit's run on separate machines found a gap, listed 0.4 s after a partition healed, for a slot that Coralline held.
A peer that is live but says nothing of a slot is given up on half a segment after the slot expires. That slot had
expired during the partition, so Coralline was given up on the moment that it was heard again, before its offer was
resent. Our first guess, and the auditor's, was that the partition had counted as its silence; that timer was already
right. The wait now runs from when the peer came back, if that was within a second of the other peer, so that a
flapping link buys no time. The same partitions on one machine gave 12 avoidable gaps before the change and none after.
The simulator had missed it because it asks no site to deliver within a few seconds of being healed.

## The last audit, and what it left

On the final code, 610 s with eight power losses, eight partitions, a pause and an empty disk gave no avoidable gap, and nothing
late, rewritten or unsaved when listed. One of 2,979 segments was still at one site 27 s after its other holder came
back empty. Our reading is that it was in the queue: a refilling store fetches everything that it had voted for, about
100,000 segments here, and cannot tell the few that have one copy from the many that a third site also holds. By the end its queue was
empty. It now asks the third site first; see [catching-up.md](catching-up.md).

## Two sites without power

Two runs of 600 s, with ten power losses, eight partitions, a pause and an empty disk, lost and changed nothing. Both missed promise 5 after a
pause; see [catching-up.md](catching-up.md#on-small-machines).

## The soak, second try

No bad slot. The report's peaks for each third showed the stores' disk rising by 2% a time, and we had not kept that run's
series to say why. The first soak's series has the same rising peaks, but its five-minute means went, for one store, 637,
634, 631, 639, 641, 647, 651, 639, 595, 573 and 573 MiB. So disk use does not only grow. We do not know what causes
the creep or the fall, and a longer soak would be needed to see whether they repeat.

## Real size, with prefetching

At `da9cd22`, on machines of 4 cores where the earlier runs had 6. Fault-window p99.9 was 486, 528 and 482 ms, against 710, 738 and 709.
Steady p99.9 was worse: 433, 391 and 441 against 319, 320 and 311. We did not find out why; the smaller machines are one candidate.
Two things changed besides the prefetch, so the gain is not all its own ([prefetch.md](prefetch.md) has the fair comparison): archives read in runs,
and each encoder now takes its own host's channels. Before that, seven uploads in eight had crossed a tunnel, and some pairs of
machines carry only 0.5 Gbit/s on a connection.

A fourth run killed two sites and brought one back. Playlists moved again after 5.8 s in the median and 10.0 at worst, so promise 5 was missed.
The old code had taken 11 and 21 s with 100 channels. What is left is moving a whole window. A window that starts short after a pause would avoid that, but
every region must start it at the same slot, so the restart would have to be part of an outcome. That changes every format, and was not built.

## The soak's figures

`lockstep drill scenarios/soak.yaml`, one run on one virtual machine of 8 cores, commit `b18ea12`: 400 channels at bitrate
scale 0.005, with damaged input, 200 stalled readers, and one site dead from minute 5 to 55. No slot was bad.

| Highest peak of any one, in each third of the hour | Memory, MiB | Goroutines | Open files | Disk, MiB |
|---|---|---|---|---|
| Stores that ran throughout | 467, 441, 415 | 2,750, 2,574, 2,715 | 1,815, 1,605, 1,840 | 895, 913, 932 |
| Packagers | 404, 423, 571 | 1,421, 1,349, 1,906 | 1,348, 1,334, 1,626 | |

The last third has the dead site's return. The stores' peak disk rose about 2% in each third. In an earlier hour, whose
series was kept, peaks rose alike, while the five-minute mean crept up 2 to 4% and then ended about 10% below where it had settled.
