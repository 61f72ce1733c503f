# Six runs at full size

One eighth of each load had run without a bad slot, and groups share nothing, so we expected the whole to do the same. **That guess was wrong.** Among 160 machines
some are always slow, and the tail belongs to them. [docs/performance.md](../docs/performance.md) has the figures, all of `c005940`. Lags are in ms, as median / p99.9 / worst.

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
