# Congestion collapse

## The problem

With 3,000 channels on 32 saturated cores, `friday-night-small` stopped publishing within 20 s, before any fault, and never came back.
The simulator had shown stores [bending at 1.3 times their limit](backlogs-and-priorities.md). It has twelve channels, no lock and no connections.

We reproduced it with 600 small channels by confining three stores, which needed three cores, to one for 40 s. Each store went from 1,800 decisions a second to about 100.
**With all their cores back they stayed below 260,** so the backlog alone kept them down.

## What fed on itself

| Cause | Cure |
|---|---|
| Ticks walked every open slot, back to back, under the core's lock. An upload needs that lock several times, and waited for a tick each time. | Timers get an eighth of a store's time, and stalled channels are looked at a tenth as often (`agenda/allowance.go`). A slot that only waits in the encoder is stepped every 10 s, and not every second. |
| Encoders gave up uploads that had queued for 4 s, about 300 a second, and sent them again. | An upload keeps its place while its stream is being answered. |
| Encoders walked their whole backlog at each tick. | Twice a second. |
| Equal channels took turns, so in the end none had a whole window. | Segments that are too late for viewers go last, a channel at a time. |
| A site took the segments that it had its encoder hold back for a lack of input, and ejected itself. So did the next, and every site uploaded everything. | A segment that is held back counts as input. |
| Packagers took slow answers for faults, and asked every store. Each loser's connection was closed, and handshakes took 16% of the stores' time. | A read waits its turn if no holder has time. A small loser is left to finish. |
| Archives and the scrub went on reading, and archives then caught up all at once. | The scrub waits. A packager records one such channel at a time, and doubles that every 3 s afterwards. |
| Packagers looked at every waiting question after every message. | Once in 20 ms. |

## What each gained

These are single runs of real processes with differing encoders, on eight cores of a busy machine. A core's speed varied by up to half between runs, as the last two rows show.
Each row adds to the one above. A fifth of the channels have a higher priority. A channel is on air if its newest listed slot ended under 8 s ago.

| Three stores share one core for 28 to 40 s | Decisions a second, near the end | Higher priority on air, at worst | Afterwards |
|---|---|---|---|
| **600 channels,** which need 1,800 | 50 to 130 | | Never back |
| Timers' share; uploads keep their place; the encoder's order | 350 to 390 | | Half were still stalled after 50 s |
| **400 channels,** which need 1,200, with no change | 380 to 570 | 0 of 12 | A third of the rest on air after 20 s |
| The same three changes, no ejection, and longer rests | 1,080, then 160 once archives began | 0 of 12 | All on air in 12 s |
| Packagers' reads and recording make way | 1,030 to 1,280 | 11 of 12 | In 4 s |
| Everything, on a slow core | 500 to 570 | 12 of 12 | In 12 s; a few stalled twice more |
| Everything, on a quick one | 1,220 to 1,590 | 12 of 12 | They had caught up already |

With 29 processes, the relays and the judge on three cores, where they needed five, stores decided about 85% of the slots, and all were on air 4 s after.
With a site cut off for 30 s of the overload, 11 or 12 of the 12 stayed on air. No run had a gap.

## Repairs

A site came back empty to 300 small channels, and fetched 52,000 segments. Its link had room, but the fetches took both stores' processors while live slots were being decided.

| | Refilled in | A slot's p99 before the fault, ms | During the refill, after its first two slots |
|---|---|---|---|
| Before | 16 s | 320 to 550 | 490 to 740 |
| Eight at a time, but for a fixed 0.6 s of each slot | Over 35 s | 370 to 760 | 340 to 540 |
| **Eight at a time while a slot that has just ended is undecided** | 16 s | 280 to 490 | 310 to 430 |

The slot in which the site returns still took 660 ms.

## What failed

- **Serving stalled channels in a fixed order.** After a hiccup, the time went to channels that were a window behind, and not to those that lacked two slots. The least late now go first.
- **An eighth of the tracks in flight for lower priorities.** A store sends only a third of the tracks, so the higher priority queued behind over a second of work, and half of it stalled. It is now a thirty-second.
- **Not pacing the window of an encoder that takes no replies.** A pinned seed became late: such an encoder does not learn which slots are decided.
- **Holding archives back for a fixed 10 s.** Their rush afterwards stalled a quarter of the channels again.

## What is left

- The aim was 90% of the peak's work. We did not measure the peak on a core of the same speed, and the fixed cost of each channel, such as its progress reports, is not shed.
- Channels of the highest priority all reach their deadline together, so at the onset [more stall than must](bugs/overload-stalls-too-many-channels.md). In a unit test with time for 600 of 900, 272 stay on air at first, and 496 after 20 slots.
- The control log lost its leader once in the run on three cores, for 1.7 s. Raft's timeout is still 500 ms.
- A slow receiver does not slow its sender's encoder, so its queue of votes can still delay the higher priority.
- An archive that catches up still raised the lag to 3.4 s, on cores that it shared with the stores.
- A stalled channel [lost media](bugs/overload-outlasts-keep.md) if the overload outlasted its encoders' `keep`, until they had [a spool](encoder-spool.md). Outside encoders are not held back at all.
- Real-size channels, separate machines and 3,000 channels have not been run again.
