# Routes by when they would decide a slot

## The problem

With inputs 30, 140 and 480 ms late and no fault, the median lag was 400 ms. With the slow site dead it was about 140.
The simulator's seeds judge lag only against three segments, so they passed with any one routing mechanism switched off.

`test/sim/lag_test.go` now compares lags: 12 channels, the reference inputs and round trips, links of 2.5 times the bitrate.
It goes by the mean of the middle half. With two senders the median itself jumped between 237 and 288 ms in runs that were otherwise alike.

## The cause

- **Leases.** The site with the slowest input was made the receiver of two thirds of the channels, since a receiver needs no input. But it has promised packagers not to vote until 150 ms before the slot ends *by its own input*.
- **Nothing measured a link or a disk** short of the 200 to 500 ms at which a site is ejected.
- The wait for evidence was not to blame. Two agreeing sites end it, and the run with evidence is as quick as the others.

## The design

The floor is the lag of the best two sites. Each store gauges its round trips and its longest writes, and states them when they are unusual.
A channel's first site estimates all six routes, and names those that are 40 ms later than the slower way between the best pair. All three turn at one slot.

| Not chosen | Why |
|---|---|
| Always the quickest route | One link then carries everything, and a death leaves 800 ms of bytes to move. |
| Count every millisecond of a round trip | By arithmetic, the reference load would then have Ashford on every route. Round trips under 90 ms count as equal. |
| Leases by the earliest site's input | It mends only inputs, and keeps the far site as a receiver. |
| Each site estimates for itself | Their measures differ, and sites that disagree hold ballots. |

Simulated lag in ms, with the third site slow:

| Slow in | Before: median | After: middle half | That site dead |
|---|---|---|---|
| Input, by 300 ms; by 1 s | 176; 305 | 129; 124 | 136 |
| Links, by 60 ms each way | 276 | 128 | 136 |
| Both disks; the media disk, by up to 150 ms | 350; 252 | 129; 130 | 136 |

With the estimate alone, slow disks stayed at 246 to 346 ms: a write counted once, and the simulator did not report media writes.

## Ejections fed on themselves

The comparisons showed runs that stayed seconds late long after one site had slowed. A route that turns in mid-slot sends the whole slot again. That makes a queue, the queue ejects a healthy site, and more routes turn.
Worst lag in the 20 s after routes should have settled, over four to six seeds for each site and fault:

| After each change | Worst, ms |
|---|---|
| Of two peers, only the one whose faults began first is ejected | 3,852 |
| No blame for a queue or a late slot within 1.5 s of a turn | 3,480, and now only with slow disks |
| A site that both others eject ranks below a slow pair | 7,869, in one run |
| Bytes that arrive show that a peer is alive, though its heartbeats queue behind them | 412 |

Suspicion, failing fetches and ejection for a late slot are now one `Ejection`, with one rule for its back-off. A late slot still counts for its own channel alone, since one channel's encoder must not move the others' pictures.

## The worst moment for a loss

Each site was killed at nine moments, from 300 ms before a slot's end to 240 after. Worst simulated lag in ms:

| Design | Ashford | Brennan Point | Coralline | Bytes |
|---|---|---|---|---|
| One stream | 979 | 831 | 869 | 1 |
| Heartbeats every 20 ms, and suspicion after 80 | 721 | 713 | 727 | 1 |
| The third site streams from the sender too | 769 | 815 | 307 | 2 |
| `standby` as it was | 511 | 543 | 353 | 3 |
| **`standby`, stepping in for a sender that has not voted** | 455 | 561 | 305 | 3 |
| That, with suspicion after 80 ms | 383 | 417 | 315 | 3 |

With one stream the floor is about 700 ms: a sender dies up to 160 ms after the slot's end, is missed 200 ms later, a third of the slot crosses each way in 267 ms, and the votes take three more trips.
So **only `standby` keeps every simulated moment under 600 ms**, and the default misses. Quicker suspicion was not taken: it misses too, and a store that is held up for 80 ms would change its channels' pictures.
`experiments/routes` has both losers.

We also worked through an offer that counts as the sender's vote. It saves a trip in every slot, but only moves the worst moment to just before the offer, and a sender's damaged copy would then bind later ballots. It was not built.

## On real processes

`experiments/routes` has the two scenarios. Four drills ran side by side on 32 cores, with `01d3ce3` and `7824d94a` in turn, three times each.
In the first two rounds the machine waited 1,000 to 2,000 s for its host's processors, and both builds were seconds late at real size. Only the third, which waited about 100 s, says anything. It had no bad slot.

| Lag, ms | `01d3ce3` | `7824d94a` | The starved rounds: old; new |
|---|---|---|---|
| Median, one input 500 ms late | 422 | 147 | 5,880, 1,603; 796, 543 |
| Median, that site dead | 166 | 133 | 746, 634; 711, 354 |
| 60 real-size channels, each site cut at a bad moment: median, p99.9, worst | 240, 908, 910 | 298, 920, 948 | |
| The same on `standby` | 232, 899, 911 | 227, 922, 924 | |

**`standby` gained nothing in the worst slot**, which was the third cut's, 11 s after the second site's return. A smaller run had 564, 522 and 844 ms for the three cuts, and one of 12 channels had 317 for the third alone.
Standby spares ejected links, and a store that had been cut off doubled its peers' next ejection. It now excuses them. Routes were also not compared during those ejections, which may explain the median of 298. They now are.
One more small run, on a crowded machine, then had 1,138, 564 and 387 ms, and 1,160 before any cut. The real-size run was not repeated.
