# Six runs at full size

One eighth of each load had run without a bad slot, and groups share nothing, so we expected the whole to do the same. **That guess was wrong.** Among 160 machines
some are always slow, and the tail belongs to them. [The last sections](#real-size-through-a-site-loss) have the figures, all of `c005940`. Lags are in ms, as median / p99.9 / worst.

## How they were run

We started ten machines more than we needed, loaded all for 4 s, and in each site and region dropped the one or two that lost most time to other tenants. It helped little,
since the loss moves from machine to machine within a minute. None was replaced later, and no run was abandoned or repeated.

The order was 4,000 channels, the three at real size, and 4,000 twice more. In all but one, the nodes started at or after their channels' start, so there were gaps from before the watch, and
the first seconds are slower. The first real-size run's faults came 11 s later than drawn, and its packagers started late. A seventh run, with matching encoders, parts and two sites out, was planned and not made.

## What broke

**A packager that is short of processors starves some channels.** In the first run of 4,000 one packager froze 43 of the 250 channels that were watched there, one from 26 s to the end.
It was a home of the most popular channel, and its machine also kept the mock S3 server's index for the region, so we blamed that and gave the indexes machines of their own.
In the second run another packager froze 51, for up to 40 s. Its machine was 13 to 22% idle and lost 7 to 18% of its time. Their logs warn only of unreachable peers and a few retried archive writes.
They froze and thawed in batches, and [the cause](#why-channels-froze) was a backlog on the links from its stores.
Packagers' machines were about 60% busy in the median, so being a home of 500 small channels on 4 cores, beside the mock and the tunnels, leaves too little room.

**With one site out, a slow store at a second makes its channels late.** In the third real-size run, 813 of the 843 listings over 6 s were of eight channels on one store, whose machine lost
about a third of its time. That run's 5.8 s with Coralline silent was on another slow store of the same site. [late-and-spoiled-inputs.md](late-and-spoiled-inputs.md) saw this once. The
first two runs' slots over 500 ms also gather on the machines that lost most. In none of the three was the worst slot that of the death.

**The source is at its limit at 4,000 channels.** It took one core in the first two runs, which may have added to their lag. In the third it fell behind after about 4 s and never caught up, while its memory grew from 63 MiB to 3.8 GiB.

**The judge was too slow for a rolling restart.** Each of 16 observers notes each restart, and each moment filtered all those outages again, for each set of stores. We stopped it after six minutes
of processor time, with no verdict. With one sweep it takes about 90 s. The runs of 4,000 were judged by that build, which gives the same report for a real-size run.

## Why channels froze

We first suspected the archive's span, the rolling restart, queues that drop, and back-off. The records point elsewhere.

- **Only home channels froze.** Of those that were watched, 40 of 50 and 51 of 51 were over 10 s late, and none of the 200 and 199 of which it was a guest.
- **The links from its own stores were far behind.** In the second run Brennan Point lost power at 88 s. Links to other groups' stores there timed out at 92 s. The four to its own group's
  went on delivering, and timed out at 110, 116, 117 and 117 s. So they held 18 to 26 s of unread envelopes. In the first run one such link was 11 s behind.
- **Channels thawed by store.** In the second run's first thaw, those on one Coralline store came back at 57.6 to 58.7 s, and those on another at 62.7 to 63.9 s.

A backlog looks like a freeze because a request waits only two segments for the stores' answer, and then gets 503. Once two of a channel's links are further behind than that, nothing is fresh until they catch up.

Each link's reader took the core's lock for each envelope. A contended Go mutex goes round its waiters in order, and each must be woken, which is slow on a busy machine. So a link delivered one envelope a round, however many
waited, while the process used only 0.8 to 1.3 of four cores. This step is inferred from the code: no profile was taken in those runs, and we do not know what set off each backlog.

Links now leave envelopes in an inbox of 1,024, and one turn at the lock takes all that are there. The core still flushes after each, as in the simulator. One flush for a turn would save work, but no sweep has tried it.
In a trial, 30 goroutines each held the lock for 1 ms at a time, while a store sent 800 rows in 4 s. The old way had delivered 111 by the end, and the inbox 798.
**The runs of 4,000 have not been repeated with it.** A store's links still take its lock for each envelope.

## The runs that these replace

They had 48 stores and 48 packagers in four groups, before routes turned for a spoiled copy or a laggard. So the gain since is partly that of twice the stores.

| Commit | Steady | A site silent | A site sick |
|---|---|---|---|
| `f920751` | 195 / 756 / 1,343 | Ashford: 275 / 1,519 / 2,839 | Slow disks: 255 / 2,108 / 4,197 |
| `f920751` | 198 / 756 / 995 | Brennan Point: 271 / 1,695 / 2,290 | Narrow links: 201 / 652 / 1,024 |
| `7146fe9` | 204 / 695 / 1,142 | Coralline: 187 / 573 / 979 | Full disks: 296 / 1,889 / 2,516 |
| `f5e3f49` | 210 / 659 / 1,128 | Ashford: 292 / 1,152 / 1,509 | |

None had a bad slot. Stores took 24 to 25 cores, and packagers 29 to 31.

One run, at `2fb02d5`, gave each group of 100 channels its own settings, silenced Ashford for 25 s, and then parted all three sites for 30 s. After the parting 41,335 slots were late or refused, three quarters of them parts.

| | Steady | Ashford silent | Live again: median, worst |
|---|---|---|---|
| Differing encoders | 232 / 799 / 1,045 | 275 / 764 / 782 | 5.0, 9.9 s |
| Matching encoders | 161 / 370 / 461 | 254 / 684 / 813 | 0.8, 1.2 s |
| Differing, with `standby` and Coralline last | 193 / 861 / 1,091 | 233 / 724 / 827 | 7.4, 9.3 s |
| Differing, with parts of half a second | 227 / 3,795 / 5,684 | 308 / 1,701 / 2,541 | 6.4, 17.4 s |

The one run of 4,000 channels, at `f5e3f49` with 250 on each store, had a steady median of 654, a worst lag of 34 s, and 11,225 bad slots, nine of them avoidable gaps. [many-small-channels.md](many-small-channels.md) has its causes.

## Real size, through a site loss

All runs here and in the next section are of `c005940`, with fresh seeds, and count as the judge first gave them. [drills.md](../docs/drills.md#separate-machines) has the commands.

Stores and packagers had 160 separate machines of 4 cores, in eight groups. Each site had 32, with a store and its synthetic encoder on each, and each region 16.
**Two machines carry only 0.5 to 1.1 Gbit/s between them**, and at any time several lost 20 to 60% of their processor time to other tenants.
All four regions archived, with `archive_span: 10`, to a mock S3 server on the packagers' own machines. Sixteen more machines watched and played the viewers.

The 400 channels ran for 128 s, and stores kept 40 s. Each pair of sites was capped at 16 Gbit/s each way, which is 2.5 times the bitrate.
Every playlist was watched in every region, and viewers got 110,000 to 111,000 manifests a second. A site was silent for 60 s, and one was then sick for 30 s.

| Run | Lag, ms | Median | Its floor | p99 | p99.9 | Worst | Bad slots |
|---|---|---|---|---|---|---|---|
| 1 | Steady | 185 | 128 | 316 | 407 | 474 | 0 |
| | Ashford silent, from 0.0 s into a slot | 235 | 203 | 459 | 870 | 1,193 | 0 |
| | Brennan Point's disks at 10 operations a second | 242 | 156 | 504 | 712 | 881 | 0 |
| 2 | Steady | 205 | 128 | 435 | 520 | 642 | 0 |
| | Brennan Point silent, from 1.1 s | 220 | 156 | 416 | 672 | 1,099 | 0 |
| | Ashford's links to the sites at a third of the bitrate | 203 | | 344 | 463 | 615 | 0 |
| 3 | Steady | 191 | 128 | 437 | 536 | 584 | 0 |
| | Coralline silent, from 1.4 s | 182 | 110 | 364 | 888 | 5,830 | 0 |
| | Ashford's disks full | 247 | 203 | 2,741 | 12,329 | 16,902 | **290** |

**The third run broke promise 5.** Its bad slots were late or refused; none was wrong or lost. With Ashford out, every channel needed Brennan Point, and those that were over 6 s late were
on two of its stores, whose machines were losing a fifth to a third of their time. In the first run 2,301 live requests got no answer or a 400, which broke no promise; their times were not recorded. In the second none failed.

A cut took 2 to 5 s to reach every machine, so stores fell silent at different moments of a slot. The steady rows rest on only 12 to 23 s each, and the first run ended as its slow disks did.
The floors are arithmetic, with no processor time. That of p99.9 is 265 to 297 ms, and about 400 in the slot of a death. Matching encoders and parts were not run at real size on this build.
`go run ./bench/plot < report.json` plots a run.

## 4,000 channels

**All three runs failed.** They used the same machines and delays, with no cap on the links, and `--bitrate-scale 0.02 --mix 8,1,2s --mix 1,10,6s --mix 1,1,1s`, which is 125 channels on each store.
In about 125 s every store and packager was restarted in turn, one site's disks were slow for 30 s, and another site was cut off and without power for 25 to 30 s.
17% of playlists were watched, and in the first two runs viewers got 107,000 manifests a second.

| Run | Lag, ms | Median | p99 | p99.9 | Worst | Bad slots |
|---|---|---|---|---|---|---|
| 1 | Restarts | 352 | 864 | 31,614 | 97,536 | **2,985** in all |
| | Brennan Point's disks slow | 351 | 731 | 39,536 | 97,536 | |
| | Ashford without power | 357 | 788 | 35,420 | 97,536 | |
| 2 | Restarts | 342 | 855 | 1,287 | 22,301 | **1,427** in all |
| | Coralline's disks slow | 302 | 709 | 10,478 | 39,892 | |
| | Brennan Point without power | 324 | 779 | 24,945 | 39,892 | |

The bad slots of those two runs were late or refused; none was wrong, lost or an avoidable gap. Each time, over 90% of the listings that were over 6 s late came from one packager of the 64, whose machine was nearly full.
**On such a packager the owner channels stood still,** for up to 98 s, because its links from the stores fell behind. It now takes their messages in batches, but these runs have not been repeated. Without the two or three worst packagers, p99.9 was still 1.2 to 1.4 s.

In the third run, with Ashford's disks slow and Coralline without power, the simulated source fell behind in the first seconds and stayed so. Of its slots 72% were gaps, and **9,731** were bad, all late or refused. Its p99.9 in the fault windows was 21 s.

## What the runs took

| | 400 real-size channels | 4,000 mixed, first two runs |
|---|---|---|
| Cores of the 96 stores | 31 to 32 | 45 to 51 while all ran |
| Cores of the 64 packagers | 35 to 36 | 53 to 55 |
| A store's peak memory, MiB: median; largest | 1,150; 1,850 | 1,330; 1,750 |
| A packager's | 930; 1,020 | 490; 760 |
| Between sites, Gbit/s: all up; a site out | 6.5; 6.5 to 8.6 | 4.3 during restarts; 2.8 to 4.8 |
| Manifests served in a run | 14.1 million | 13.2 million |

The mock S3 servers took another 13 to 15 cores of the packagers' machines at real size, and 18 to 29 with 4,000 channels.
