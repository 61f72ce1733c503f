# The tail at full size

Friday night has 10,000 channels on 218 rented machines. While a site was away, one slow store made its channels late by tens of seconds. This page has the runs before and after the work on that.
The changes have pages of their own: [doing less when behind](doing-less-when-behind.md), [moving](moving-off-lagging-stores.md), [repeating](move-or-repeat.md), and the cost of [stores](wake-ups-of-a-store.md), [packagers](packager-wake-ups.md) and [archives](archive-cost.md).

## Why a group costs more on separate machines

That does not show on one machine, and one group on 15 is the smallest cluster that has it. The first guess was slower processors.

| Processor time, µs | On one large machine | On the 15 |
|---|---|---|
| SHA-256 of 64 KiB | 40 | 38 to 52 |
| An empty system call | 0.24 | 0.23 to 0.32 |
| An echo on loopback, in a tight loop | 18 | 15 to 22 |
| A sleep of 1 ms | 84 | 53 to 123 |
| That sleep, and then one echo | 279 | 112 to 240 |

The machines are alike. **What is dear on both is waking from idle.** A store with 250 channels had about 44 context switches, 26 reads and 20 writes for each slot of a channel. More and emptier processes wake more often for the same work.
That run says nothing of lag. Its disks had 8 GB, so the dead store's channels found no room, and paused when a second site was lost.

### Cost follows links

At full size, the median store went from 0.59 cores to 0.81 within a minute, with 9% more channels. Its links had multiplied.

1. A store was linked to every store of every group that any channel of its own group touched, even by a packager. Each such link has a heartbeat every 60 ms, both ways. Stores of two groups are now linked only by a channel that both may vote on.
   The first form forgot [a store that was admitted for no slot](bugs/admitted-store-unlinked.md).
2. A slow packager's 500 channels were dealt to all 39 others of its region. One taker now goes on until it is a fifth busier than the idlest. In the test of ten groups, that makes at most 6 takers where there were 18.
3. 36 stores gave up channels for stalls or a busy lock, many for stalls of only 8 to 17%. Those alone now move nothing.

| The median store, after a minute | Before | After, in two runs |
|---|---|---|
| Links to stores | 80 | 4; 4 |
| Links to packagers | 54 | 8; 15 |
| Context switches a second | 8,339 | 4,938; 4,565 |

The three were not measured apart, and the switches include the work on wake-ups.

## The 75 ms were the rig's

With one source for 10,000 channels, a first copy was complete after 133 ms while Brennan Point was away. With the source in five shards that is 62 ms.
A build that logged each step showed frames reaching the three sites' encoders after 57, 108 and 196 ms at the median, where the input is 50, 100 and 190 ms late. An encoder's last write left 2 to 3 ms after it closed the slot.

## The runs

Each is the whole of `scenarios/friday-night.yaml`, with a fresh seed and a hook for profiles. Machines have 4 virtual cores: 120 for stores and their encoders, 80 with two packagers each, three for members, five for the source and ten for observers.
Links have the reference round trips and go through tunnels, and archives are a mock with no TLS. A cut took up to 3 s to reach every machine, and the judge was told of 61 or 62 s.

| | Target | Before: `34076ddd` | `ff7a2cb1` | `c4638399` | `c4638399` |
|---|---|---|---|---|---|
| Site cut off | | Ashford | Ashford | Brennan Point | Ashford |
| Stolen from stores' machines meanwhile | | 13.6% | 6.8% | 7.2% | 8.5% |
| Bad slots, of 1.45 million | 0 | 12,735 | 752 | **1** | **308** |
| Avoidable gaps among them | 0 | 1 | 0 | 0 | 0 |
| Fault window: median; p99, ms | | 221; 9,333 | 192; 444 | 177; 440 | 200; 456 |
| The same: p99.9 | 500 | 25,670 | 725 | **683** | **1,127** |
| The same: worst | 1,000 | 42,301 | 1,549 | **2,933** | **13,855** |
| From the cut on: p99.9 | | 28,157 | 722 | 746 | 3,332 |
| Cores of stores; packagers; members, with no fault | 110 in all | 82; 74; 3.4 | 67; 68; 2.7 | 63; 52; 1.9 | 62; 61; 2.4 |
| Channels that left a store, of which about 280 left the dead one | | 9,042 | 1,035 | 267 | 658 |

The fault window runs from the store's death until 10 s after the site's return. **Every target is missed.**

- **The first run had other machines, which lost nearly twice as much time.** So the gain is not the changes' alone. Two earlier runs of `9b6c3242` lost 9 and 11%, and had 53 and 830 bad slots, a p99.9 of 1,823 and 6,956 ms, and 160 and 149 cores. They had one source.
- **The second run began badly.** Its nodes started 23 s before the watch, and after their channels. The bad slots that the judge printed are all from its first 7 s, and the rest were not looked at. Some of its tunnels were down at its end.
- No booking was refused in any of the four. The last two shared their machines. Packagers' cores vary with where the bursts of archiving fall in the minute that is counted.
- In both later runs that lost Ashford, the drill never saw two copies of all that the dead store had held. The stores counted no unrepaired copy at 170 s. That is not traced.

## Where the time goes

These are of 400 sampled channels while the site is away, on the slowest track and in the last region. Each cell has the run before, and then the last two. The limit is 130 ms without Brennan Point and 175 without Ashford:
the quickest input that is left, one crossing to the other site, a sync, and one crossing to the farthest region. The slot in which the site dies needs 380.

| ms | Median | 90% | 99% | Mean of the slowest 1% | A node's median: at half of them; 90%; the last |
|---|---|---|---|---|---|
| A first copy is complete | 126, 62, 119 | 213, 195, 198 | 551, 219, 236 | 261, 197, 226 | 203; 271; 829, then 181; 211; 346, and 182; 284; 377 |
| It is then decided | 66, 70, 60 | 149, 107, 96 | 2,978, 236, 237 | 7,451, 270, 883 | 237; 295; 7,289, then 161; 247; 341, and 200; 282; 713 |
| It is then listed | 46, 45, 47 | 69, 65, 71 | 179, 84, 103 | 2,146, 63, 185 | 255; 288; 315, then 172; 219; 303, and 216; 273; 338 |
| In all | 262, 183, 232 | 396, 326, 330 | 4,425, 438, 489 | 9,857, 530, 1,294 | |

The last column counts from the slot's end.

| % of the machines' time | Computing | In the kernel | Tunnels and the rest | Encoder or mock | Disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|
| Stores | 13, 11, 11 | 8, 7, 7 | 22, 20, 20 | 6, 5, 5 | 2, 2, 2 | 14, 7, 9 | 36, 49, 47 |
| Packagers | 16, 13, 13 | 7, 5, 6 | 25, 24, 26 | 9, 10, 11 | 0, 0, 0 | 13, 7, 9 | 30, 41, 35 |

Idle machines wait for the next slot. The typical slot takes 1.3 to 1.4 times its limit.

## What stands in the way

1. **The last are still those with a starved voter:** 86 and 100 of the slowest 116, against 9 and 15% of all slots. Both stores are needed while a site is away. In a simulator, only [standby voters and moves together](move-or-repeat.md) hid long stalls.
2. **A store that is starved before the loss keeps its channels.** The last run's printed bad slots are of one group. Its store at Coralline had lost 55 to 60% of its time for at least 50 s, and routes had hidden that.
   Its channels began to move 4 s after the cut, but the slots that it had by then took up to 14 s. The earlier rule would probably have emptied it beforehand, along with many that did not need it. A rule between the two is the next thing to try.
3. **The loss itself adds work.** Up to 780,000 copies are then at one reachable site, and each is repaired by a request of its own. One store was asked 3,000 times a second in the first run. They could go in runs of 64.
4. **A packager answers 503 when it cannot show that its manifest is fresh.** That was the one bad slot of the best run, 14 s after the site's return. It is not traced.
5. **The cost is flat, and in wake-ups.** Threads of stores still switch about 36 times for each slot of a channel.
