# Earlier figures

This was [the manual's page](../docs/performance.md) until the last figures were taken. It is kept as it stood, so "the last release" may mean `c35a30af` (0.4.0) or, beside `6f9c7a0b`, 0.3.0.
`6f9c7a0b` is a build just before 0.3.0, and `01d3ce3` is 0.2.0.

This page gives each target, what was measured, and how. With spread epochs, lag through a site's loss meets its target in four runs of nine, and stores need a third of the memory that they did in the last release, `c35a30af`.
The targets for one common epoch and for processor time are **missed**, and that for a pause is met only in some runs.

*Lag* is the time from a slot's end at the source to its listing in a region. A *bad slot* is one that [broke a promise](../docs/drills.md#what-counts-as-bad).
A *real-size* channel has six renditions and 16 Mbit/s, and a *small* one has the same tracks at `bitrate_scale: 0.005`.
Each site's encoders make different bytes, as real ones do. Input reaches the three sites 40, 90 and 180 ms late, and round trips between sites and regions take 10 to 80 ms.

The *quiet box* is a virtual AMD EPYC machine of 32 cores that ran only the benchmark. The *busy box* is of the same kind, but was shared with other work.
[The mix](#the-mix) was measured on `8ab9eadc`. Figures that name `6f9c7a0b` are of the last release, beside `01d3ce3`, the one before it. Those marked † are from earlier builds of the last release. Neither kind was measured again.
A list of figures gives every run, in order.

## Targets

| What | Target | Measured | Result |
|---|---|---|---|
| [The mix](#the-mix) with spread epochs, through a site's loss and return: p99.9; worst | 430; 500 ms | 255 to 551; 321 to 1,383 ms | **missed** in 5 runs of 9 |
| The same with one common epoch | 550; 650 ms | 479 to 1,030; 507 to 1,185 ms | **missed** in 7 runs of 9 |
| Processor time with spread epochs, against `c35a30af` with one: stores; packagers | 0.65 | 0.85; 0.93 | **missed** |
| Stores' memory, in the same comparison | 0.5 | 0.34 | met |
| 1,000 small channels, after two sites [pause for 20 s](#pauses-and-overload) | No bad slot | None in one cluster, three times; 212, 225 and 0 bad slots in another beside it | met in four runs of six, with no margin |
| Channels that [a host](../docs/scale.md#large-hosts) keeps on time on 8 cores, against 2 | 3 times | 3 times, with one site down | met |
| A start with 1,400 small channels | No avoidable gap | No bad slot in three runs | met |
| A start with [more than the machines can carry](#pauses-and-overload) | No avoidable gap | None in two runs, though many slots were late | met |

These targets were last measured on `6f9c7a0b` or before it.

| What | Target | Measured | Result |
|---|---|---|---|
| Median lag with one site's input slow, over that with the site dead | 25 ms | 7 to 15 ms | met |
| The same with a slow link or disk | 25 ms | | not measured here |
| 60 real-size channels, each site lost at a bad moment: p99.9; worst | 500; 600 ms | 713 to 783; 728 to 797 ms | **missed** |
| 750 small channels on two cores a store, through a site loss: p99.9 | 500 ms | 670 to 890 ms | **missed** |
| The same, after two sites pause for 20 s | No bad slot; live in 3 s | 20 to 791 bad slots; 5.0 to 7.3 s | **missed** |
| 400 small channels are live after every node restarts | 4 s | 4.4 to 4.6 s | **missed** |
| Stores' processor time against `01d3ce3`: small; real size | 0.45; 0.6 | 0.79; 0.95 | **missed** |
| Packagers' processor time against `01d3ce3`: small; real size | 0.45; 0.6 | 0.93; 0.96 | **missed** |
| Decisions at 1.3 times a store's limit, against their peak | 90% | 119% † | met in the simulator only |
| Higher `priority` stays on time in overload; all are well afterwards | All; in 10 s | 11 or 12 of 12; up to 12 s † | **missed** in some runs |
| One lost part does not stall hls.js | No stall | [It stalls for 1.5 s](lost-parts.md) † | **missed** |
| [Parts](../docs/low-latency.md#lag-and-cost) through a site loss: p99.9; worst | 500; 600 ms | 447 to 715; 515 to 850 ms † | **missed** |
| Playlists for each processor second, against nginx | 1.3 times | 1.09 to 1.25 times † | **missed** |
| One site's processor time against MediaMTX's | 0.5 | About 1.4 † | **missed** |

[The control log](#the-control-log), [protection](#protection), [clips](#clips) and [Friday night](#friday-night) have their targets in their own sections.

## The mix

[This scenario](../scenarios/mix.yaml) is a twentieth of Friday night: 20 real-size channels and 480 at a sixty-fourth of that size, all encrypted. Links between sites carry 2.5 times their bitrate.
Each store has two cores, all else shares ten, and data is in memory. One site is cut off for 20 s. To run it, use `go build -o lockstep ./cmd/lockstep && go run ./bench/mix`.

The two commits took turns on the quiet box, with fresh seeds and two clusters at once, both under the newer one's drill. `8ab9eadc` lost each site three times, at three moments of the slot, both with `spread_epochs` and without. `c35a30af` lost each site twice.
The host held up four of its six runs, so its lag here is unfair to it: the other two had a p99.9 of 647 and 639 ms through the loss. The table gives the median and range, and [the journal](the-mix-measured.md#measured-again) has every run. No slot was bad.

| | `c35a30af` | `8ab9eadc`, one epoch | `8ab9eadc`, spread epochs |
|---|---|---|---|
| Steady lag: median, ms | 300 (278–362) | 247 (236–259) | 156 (151–162) |
| Steady lag: p99.9 | 444 (388–529) | 383 (350–411) | 221 (203–312) |
| From the loss until 10 s after the return: p99.9 | 965 (639–1,657) | 657 (479–1,030) | 379 (255–551) |
| The same: worst | 1,006 (657–2,053) | 753 (507–1,185) | 494 (321–1,383) |
| Steady cores of three stores | 2.19 (2.02–2.33) | 1.63 (1.51–1.80) | 1.87 (1.79–2.03) |
| Steady cores of four packagers | 2.07 (1.87–2.44) | 1.96 (1.53–2.40) | 1.92 (1.72–2.56) |
| Resident memory of three stores, GB | 6.3 (6.1–6.5) | 3.0 (2.9–3.1) | 2.1 (2.1–2.1) |

Spreading epochs takes two fifths off the lag, and costs stores about 15% more processor time. Three runs had slots of 1.2 to 1.4 s while the site was lost. They are also the only runs with a gap, which the judge found unavoidable, but the cause is not traced.

## Lag through a fault

`01d3ce3` and `6f9c7a0b` took turns on the quiet box, three times each, with seeds 88411 to 88413. Each was built by `go build` and judged by its own drill.
Four clusters ran at once on separate cores, with their data in memory, so these figures include no wait for a disk. Each cluster had one store at each site and one packager in each region.

In the first run of `01d3ce3`, the box's cores waited 101 s in all for their host, so that run is unfair to it. No other run waited more than 1.1 s.

### Many small channels

This drill has 750 small channels, `archive_span: 5` and `dropouts: true`. Each store has two cores, and the packagers, encoders and judge share ten.
After 6 s of warming up and 14 steady seconds, Ashford is cut off for 14 s, starting 100 ms before a slot ends. The judge follows one playlist in 15. No slot was bad.

| Lag, ms | `01d3ce3` | `6f9c7a0b` |
|---|---|---|
| Steady: median | 678, 527, 538 | 444, 387, 441 |
| Steady: p99.9 | 1,849, 1,212, 1,398 | 733, 632, 604 |
| Site lost: median | 643, 554, 591 | 487, 506, 528 |
| Site lost: p99.9 | 1,175, 1,007, 1,203 | 890, 670, 788 |
| Site lost: worst | 1,246, 1,900, 1,294 | 920, 697, 860 |

Every track ends its slot at the same instant, so most of this lag is a queue for the processor. With 417 channels, p99.9 through the loss was [542, 641 and 530 ms](hedges-and-spares.md) †.

### Real size

`lockstep drill experiments/routes/worst-moment.yaml` ran on 12 cores. It has 60 real-size channels, and links between sites of 2.5 times their bitrate.
Each site in turn falls silent for 3 s, just as it offers its copy or is about to vote. The lags cover the whole run of 38 s.

| | `01d3ce3` | `6f9c7a0b` |
|---|---|---|
| Median lag, ms | 8,447, 214, 237 | 203, 191, 200 |
| p99.9, ms | 29,572, 898, 922 | 728, 713, 783 |
| Worst, ms | 29,725, 904, 944 | 732, 728, 797 |
| Bad slots, all late or refused | 4,942, 0, 0 | 0, 0, 0 |
| Media between sites, for each byte published | 1.61, 1.15, 1.18 | 1.13, 1.16, 1.20 |

Brennan Point's loss was the worst in each run of `6f9c7a0b`. The worst slot took 634 to 666 ms when Ashford was lost, and 599 to 618 ms when Coralline was. By arithmetic, the floor is about 400 ms.

### A slow site against a dead one

`lockstep drill experiments/routes/slow-input.yaml` has 30 channels on two cores, and Coralline's input is 500 ms late. In a second cluster, that site was killed at the start. No slot was bad.

| Lag, ms | `01d3ce3` | `6f9c7a0b` |
|---|---|---|
| Slow input: median | 411, 415, 416 | 133, 131, 128 |
| Site dead: median | 256, 174, 189 | 122, 116, 121 |
| Slow input: p99.9 | 1,059, 797, 746 | 749, 722, 731 |
| Site dead: p99.9 | 677, 354, 362 | 395, 437, 416 |

A slow site now adds little to the median, but it still adds about 300 ms to p99.9. With the site dead, p99.9 is about 60 ms worse than in the two fair runs of `01d3ce3`.

### With a tiebreaker

These drills have four small channels and differing encoders, with Coralline as [the tiebreaker](../docs/two-sites.md). Two clusters shared three cores of a busy machine, so they show no more than the difference between the two. No slot was bad.

| Worst lag, ms, as Ashford and then Brennan Point is killed | Three encoding sites | Two and a tiebreaker |
|---|---|---|
| Links with no limit, seed 1 | 379, 437 | 281, 315 |
| The same, seed 2 | 389, 394 | 263, 216 |
| Links of 2.5 times the bitrate, seed 3 | 842, 459 | 821, **773** |

On narrow links, the slot in which a site dies is later, since all of it must cross one link. In the simulator it was up to 0.7 s later at 2.5 times the bitrate, and 0.2 s later at 5 times. A tiebreaker at 5 times matched three encoding sites at 2.5.
In a minute with no fault, the tiebreaker fetched none of the 11 MB that were published. `lockstep drill scenarios/tiebreaker.yaml` runs such a cluster.

## Pauses and overload

With spread epochs, 1,000 small channels and two cores a store, two sites' stores were paused for 20 s. Two clusters ran side by side, three times. One had no bad slot. The other, which did worse with either build and also had a change that was not kept, had 212, 225 and 0.
[Those runs](resting-chores.md) have a cut in the stores' work that came after `8ab9eadc`. Six runs without it had 229 to 4,393 bad slots, with up to 15% of the time stolen.

On the quiet box, `3fcf027f` started 1,400 small channels on two cores a store and then lost a site, three times, with no bad slot. With 2,000 channels, slots were up to 28 s late after the start.
That build's stand-in encoders [dropped frames](starved-stand-ins.md) when they were starved, which made avoidable gaps. Since that was fixed, two starts have been overloaded, and neither had one.
In one, 1,600 channels had six cores for all but the stores, and 4,823 slots were late or refused. The other was `friday-night-small.yaml` with [3,000 channels](#friday-night). In an overload, [more channels stall than must](bugs/overload-stalls-too-many-channels.md).

The rest of this section is older. `01d3ce3` and `6f9c7a0b` took turns on the quiet box in the same way, with seeds 88421 to 88423 and two clusters at once. The first two runs of `01d3ce3` waited 7 and 5 s for the host, and the others under 1 s.

In one cluster, with 750 small channels and two cores a store, two sites' stores were paused for 20 s. **Every run broke promise 5,** though no slot was wrong or became a gap.

| | `01d3ce3` | `6f9c7a0b` |
|---|---|---|
| Seconds from the pause's end until the slot that was then being made is listed everywhere | 10.3, 13.4, 15.0 | 5.0, 7.3, 5.4 |
| The same for the next slot, which ends 2.1 s after the pause | 13.0, 13.7, 15.0 | 7.0, 8.1, 9.5 |
| Bad slots, all late or refused, of 7,000 to 8,000 watched | 1,419, 1,954, 2,237 | 20, 791, 671 |

In the other, 400 small channels ran on 14 cores. After 25 s, every node and the source were killed and started again. No slot was bad.

| | `01d3ce3` | `6f9c7a0b` |
|---|---|---|
| Seconds from the kill until new media is listed everywhere | 4.3, 4.4, 4.3 | 4.4, 4.6, 4.5 |

The slot that was being made is a gap, and the next one waits for that gap's deadline. The target is for ten minutes of history, which adds under a second to a store's start in `go test ./internal/store -bench Open` †.

In the simulator, stores at 1.3 times their limit decide 1.19 times as much as at it †. Over 24 s, the higher `priority` trails by under 4 s, and the rest by up to 5.5 s. The command is `go test ./test/sim -run PastTheirLimit -v`.

On the busy box, three real stores with 400 small channels were confined to one shared core for 28 to 40 s †. In three runs, 11 or 12 of the 12 watched channels of higher priority stayed on air.
All channels were on air within 0, 4 and 12 s of getting the cores back, and in the slowest run a few stalled twice more. Their peak rate was not measured. [The journal](congestion-collapse.md) has those runs.

## Stores

These are the cores that all three stores used in the drills [above](#lag-through-a-fault). Each ratio compares the medians.

| | `01d3ce3` | `6f9c7a0b` | Ratio |
|---|---|---|---|
| 750 small channels, steady | 3.12, 2.29, 2.16 | 1.80, 1.90, 1.70 | 0.79 |
| The same with a site lost | 2.84, 2.26, 2.17 | 1.73, 1.70, 1.79 | 0.77 |
| 60 real-size channels, through three losses | 5.31, 2.41, 2.30 | 2.34, 2.20, 2.30 | 0.95, within the runs' spread |

**Outside encoders do not get that saving**, because they send each track in its own request. With the habits `whole` and `no_statements`, the 750 channels took 2.57, 2.48 and 2.83 cores †, against 2.82, 2.33 and 2.29 for `01d3ce3`.
Their p99.9 through the loss was 1,115, 1,265 and 1,443 ms, against 1,221, 1,023 and 1,143.

`go run ./bench/ingest -size 11200 -channels 500 -clients 1024 -sites 2 -streams` feeds a store as fast as it can take small segments. On the quiet box, it took 11.5, 11.3 and 10.9 thousand a second on two cores †.
On eight cores it took 10.5 thousand twice, and a third run did not finish. Later runs, three at a time, gave 8.2, 9.2 and 8.2 thousand on eight.
Uploads [wait for one lock](store-ceiling.md), so a large host runs [several stores](../docs/scale.md#large-hosts).

## Packagers

These are the cores that all four packagers used in the same drills, with the judge as their only viewer.

| | `01d3ce3` | `6f9c7a0b` | Ratio |
|---|---|---|---|
| 750 small channels, steady | 3.38, 2.66, 1.85 | 2.48, 2.95, 2.11 | 0.93, within the runs' spread |
| The same with a site lost | 2.53, 1.67, 1.79 | 1.41, 1.43, 1.49 | 0.80 |
| 60 real-size channels, through three losses | 1.76, 1.48, 1.40 | 1.67, 1.41, 1.42 | 0.96, within the runs' spread |

To measure serving, `wrk -t4 -d2s` read one playlist from `lockstep up --channels 2` on the quiet box. The table gives thousands of playlists for each processor second.

| | 64 connections | 512 connections |
|---|---|---|
| Lockstep † | 57, 60, 67 | 65, 71, 79 |
| `01d3ce3` | 24, 24, 26 | 33, 34, 38 |
| One nginx worker with a static file and `open_file_cache` | 51, 54, 66 | 49, 57, 58 |
| The same without that cache, as is its default | 41, 44, 45 | 43, 39, 44 |

The nginx rows are from [an earlier run](serving-cost.md), in which Lockstep served 1.09 and 1.25 times as many as the faster nginx.

## Beside other origins

Ten channels of the same 720p30 pictures, at 3 Mbit/s in 2 s segments, were sent frame by frame on loopback. All four origins ran at once on two cores of the busy box, with no viewers.
Here, lag runs from sending a segment's last frame to its listing.

| | Median lag, ms | Processor ms for each second of a channel |
|---|---|---|
| Lockstep's three stores and one packager † | 22, 24, 25 | 28.6, 34.2, 30.9 |
| `01d3ce3` | 21, 24, 23 | 20.3, 26.5, 24.7 |
| MediaMTX 1.17.1 | 73, 88, 89 | 6.3, 6.5, 6.4 |
| Shaka Packager 3.4.2 | 146, 141, 140 | 5.3, 5.5, 4.6 |

The inputs differ. The others got MPEG-TS over UDP, which costs about two frames of waiting. Lockstep got CMAF over TLS at three sites, and synced it.
So small a cluster costs more than it did in `01d3ce3`, because of [the control log's fixed cost](store-ceiling.md#the-small-cluster-pays-for-the-control-log).

## The control log

These figures are from the busy box, and from an earlier build of the last release. [The journal](control-log.md#figures) has the runs of the first two rows.

| What | Method | Target | Measured | |
|---|---|---|---|---|
| 500 changes a second, with 10,000 channels and 100,000 ended: p99 | `go run ./bench/control`, with no media and no wait for stores; `-extend` adds that wait | 250 ms | 159 to 189 ms in [three runs of 15 s](cost-beside-1de96a6f.md), on a later build | met |
| From creating a channel whose input is there to its first listing | | 3 segments | | not measured here |
| Changes after the leader's site is lost | The same | 3 s | 0.8 to 1.7 s | met |
| Lag of 100 channels during 1,000 creations in a minute: median; p99.9 | `scenarios/bookings.yaml`, once as it is and once with the channels starting at once | Within 10% | 173 and 196 ms; 264 and 303. The whole runs had 180 and 194; 418 and 400 | met |
| Ten minutes with no member, through restarts and lost disks | `scenarios/no-quorum.yaml`, twice | No bad slot | None | met |
| An idle packager's memory at 40,000 channels, against 400 | [`bench/scale/idle`](../docs/scale.md) | 1.2 times | 1.8 times | **missed** |
| Its idle processor time | The same, in one run with the other nodes simulated | 1.2 times | 1.07 times | met |
| An idle store's memory; its processor time | The same | 1.2 times | 1.17; 1.03 times | met |

## Protection

These are from `go run ./bench/origin -shaka PATH encryptors protection` on the busy box, with 1080p from x264 †. [The journal](encryption-in-packagers.md#speed) has the ranges of the seven rounds.

| What | Target | Measured | |
|---|---|---|---|
| Encryption for each core, file to file, against Shaka Packager | 2× | 4.6 against 2.2 Gbit/s. Most of Shaka's time is repackaging. | met |
| Added lag: to the listing; to the first viewer's last byte | 5 ms | 0; 2.3 ms | met |
| A cached segment's cost above a clear one's | 5% | 2.5%, within the noise | met |
| A delta update of a two-hour window, against one of 20 s, in `go run ./bench/origin -length 2s windows` | 2× the cost | 1.08× | met |

## Outputs for advertisements and CDNs

These are thousands of live playlists for each processor second, from `go run ./bench/origin -cpus 4 -length 1s -rounds 3 outputs` on the quiet box. They are the median and range of six runs, with no break running.
The target is at most a tenth more cost than `live`. The medians meet it, but the runs differ by more than that.

| `live` | `breaks: split` | `interstitials` | `cdns` and `carry_query` |
|---|---|---|---|
| 68 (54–82) | 64 (57–78) | 71 (58–78) | 72 (63–80) |

A playlist is rendered once for each update, however many read it, and that **misses** the target. One of 30 segments takes 62 µs if it splits and 28 µs if not, or 165 and 51 µs with a break in it.
Those are medians of three runs of `go test ./internal/packager/manifest -run '^$' -bench Render`.

## Clips

A 20 s [highlight](../docs/clips.md#through-the-api) of the reference ladder is 19 MB. These are the median and worst of 20, from one run of `go test -tags system ./test/archive -run '^$' -bench Highlight -benchtime 20x` †.
The cluster had one channel and three cores of the busy box, with its data in memory and no network delay.

| Other clips at that packager | From the last slot's listing to the file's last byte | Target of 2 s | Lag of live |
|---|---|---|---|
| None | 89 ms; 170 ms | met | 108 ms; 121 ms |
| 14 at all times, which is 0.9 Gbit/s | 2.6 s; 2.8 s | **missed** | 111 ms; 129 ms |

## Evidence

These figures are from an earlier build of the last release, and brackets give the range of the runs.
On the busy box, [evidence](../docs/best-copy.md) adds 3.8% (3.4–4.8) to the processor time of the encoders of `lockstep up --feed`, with a 360p feed. Its thumbnails add 1.5% (0.8–1.9) to an ffmpeg that makes one 1080p50 track.
A slot's last picture waits for the next to be decoded, which costs up to a frame unless the sound is later still. Evidence adds no message and no wait to a channel that has none. These lags are simulated, over 100 clusters whose inputs are 40, 90 and 180 ms late: `go test ./test/sim -run '^$' -bench LagOfEvidence -benchtime 1x`.

| | No evidence | Healthy inputs | One site black | Two black | The programme black |
|---|---|---|---|---|---|
| Median lag | 282 ms | 281 | 325 | 330 | 370 |
| p99 | 805 ms | 805 | 811 | 805 | 861 |

## Friday night

[This scenario](../scenarios/friday-night.yaml) has 400 real-size channels and 9,600 events at **a twentieth of their real size**, all encrypted, and 10.4 Gbit/s in all.
While 1,000 events are created and as many ended, a store is lost for good, and another site then falls silent for 60 s. One packager in each region has half its processor time.
**Every run missed the target.**

The runs are of `6f9c7a0b` with fresh seeds, on 120 store machines and 80 packager machines of 4 virtual cores, with a mock S3 server. Their network used those cores too, and several machines lost a third or more of their time to other tenants.

| | Target | Run 1, with no silent site | Run 2 |
|---|---|---|---|
| Control members | | Stores with channels | Machines of their own |
| Bad slots, of 1.4 million | None | 21,010, late or refused | 20,575, of which 19,101 were avoidable gaps |
| Lag from 100 to 170 s: median; p99.9; worst, ms | 500; 1,000 for the last two | 295; 1,596; 3,375 | 389; 16,862; 43,966 |
| Slowest gap to be listed | 5 s | 5.7 s | 4.7 s |
| Cores of stores; packagers | 110 in all | 78; 81 | 86; 80 |
| Three voters; three encoders; two copies again, s | 15; 15; 60 | 17.9; 19.4; 87 | 13.0; 14.4; 61 |

A third run gave no verdict, because an observer's record was incomplete. In both of the others the simulated source fell behind at times, and nearly all gaps came then.

Later builds ran a part of it with spread epochs, on machines of the same kind. [The journal](groups-on-separate-machines.md#the-runs) has the method, and traces the bad slots. **These missed the target too.**

| Channels; machines | Build | Site lost: p99.9; worst, ms | Cores for each 500 channels (target 5.5) | Bad slots |
|---|---|---|---|---|
| 500; 16 | `a6a46f6d` | 837; 948, and 1,232; 1,508 at its return | 6.9 | 1 |
| 2,500; 73 | `e811a465` | 737; 1,320 | 9.8 | 3 |
| 2,500; 73 | `6040d955` | 69,086; 79,548, behind [an overworked store](bugs/overworked-store-keeps-its-channels.md) | 8.5 | 14,930 |

On the quiet box, with spread epochs, `friday-night-small.yaml` **does not pass**: 301,387 slots were late or refused with the target's 3,000 channels, 113,828 with 2,400, and 56,304 and 23,801 with 2,000. None was an avoidable gap.
[Each of those runs](cheaper-rig.md#friday-night-on-32-cores) fell behind once the machine was over 95% busy. With 1,500 channels, no slot was bad †. [The journal](friday-night.md) has every earlier run, and what is known of the causes.

## Sizing

The middle column is [Friday night](#friday-night) as it was run, and the others are in proportion to it. Cores are those in use, averaged over a slot. Every channel's slot ends at once, so a store takes bookings only up to a third of its cores. Provide four times as many, to leave a margin.

| | 1,000 channels, 40 at real size | 10,000, measured | 100,000 |
|---|---|---|---|
| Published | 1 Gbit/s | 10.4 | 104 |
| Each link between sites, each way | 2.6 Gbit/s | 24 | 260 |
| Stores at each site, with 250 channels and 4 GiB each | 4 | 40 | 400 |
| Their cores at one site | 3 | 29 | 290 |
| Packagers in each region, with about 1 GiB each | 4 | 40 | 400 |
| Their cores in one region | 2 | 20 | 200 |
| A region's archive, each day | 11 TB | 112 TB | 1.1 PB |

With hundreds of nodes, give each site a store with `member: true` in a group that has no channels. A member that also carried 250 channels took over twice the processor time of other stores, and fell silent for seconds.

The rest is arithmetic. A site needs about 110 GB of disk for each Gbit/s, with the default 10 minutes, 2 of archiving and 2 of [reserve](../docs/disks.md#a-disk-under-pressure).
While fewer than two regions archive, stores keep everything, so add disk for as long an outage as you want to ride out.
Each pair of stores needs 2.5 times the bitrate of the channels that they share. Encoders whose bytes match need the same link to catch up.
Behind caches, 9 million viewers make about 100,000 manifest requests a second.

At 100,000 channels we expect these to break first:

1. **Some machine is always slow.** While a site is out, a channel needs both of its other stores, and nothing is mended. This already shows at 10,000.
2. **The control members.** Each holds connections from thousands of nodes, and a change of nodes or settings goes to all of them.
3. **A site's loss.** The link between the other two must carry every byte, and then the copies of what is not yet archived.
4. **The archive.** A region writes 12,000 objects a second, so it must be spread over several buckets.
5. **Viewers that are not routed by channel.** Each packager would link to all 400 of its region, so caches must send a channel to [its owners](../docs/scale.md#owners).

Ten separate clusters avoid the second and the last.

## Large hosts

`go run ./bench/host` measures a host through the loss of a site. These runs were on an AMD EPYC machine, with small channels that all end their segments together, no delay between sites and data in memory. None had a bad slot.

| Cores | Stores | Channels | Median lag, ms | Worst lag, ms |
|---|---|---|---|---|
| 2 | 1 | 900 | 399, 338, 342 | 716, 495, 478 |
| 8 | 1 | 900 | 348 | 462 |
| 8 | 4 | 2,700 | 341, 306, 307 | 683, 430, 446 |
| 8 | 4 | 3,600 | 457, 420 | 1,227, 1,080 |

So four times the cores carry three times the channels, and each takes about 1.5 times the processor time. A host that has little to do gains nothing by growing.

## Not measured on this release

The journal has older figures for [400 real-size channels on separate machines](full-size-runs.md), where one run of three broke promise 5, and for [an hour's soak](separate-machines.md#the-soaks-figures).
It also has those for [serving with TLS](viewers-tls.md), [players at a gap](gaps-in-players.md#stalls-on-the-first-release), and [voting against a log on Raft](raft.md).
