# The straight path, and a cheaper core

## The problem

In [the mix](the-mix-measured.md), the core was a fifth to a quarter of a store, and after a pause it held the lock for most of the time. The aim was a third of that cost.
One slot with no fault also went through every rule for faults, so a reader could not see how it was decided.

We counted what one store does for one channel-slot of six tracks: 12.6 steps, 11 progress reports and replies, 8 questions from packagers, 3.9 questions about spare copies, 3.8 rounds of chores and 2 reports of archives.
**Steps were only 22% of the core,** and chores 18%. The profile was flat, and its top entries were the first reads of a channel, a track or a ledger. Each call finds its channel out of the processor's cache.
`BenchmarkSlot` has one track and 200 channels, and hides that. So `BenchmarkChannelSlot` plays nearly that many calls on 1,000 channels.

## What was built

1. **Read less.** A track knows where its ledger ends, and whether it is the lead or text. A report that owes nothing late touches no track. Archives' reports are weighed when the result is needed, and the disk's reserve once a second.
   Ranges are a quarter smaller, and pass their memory on. A gap's format is worked out only if there may be a gap.
2. **The straight path** is [store/steady.go](../internal/store/steady.go). A slot's route is worked out once for all its tracks, and the four moves use a scene that says nothing of the sites.
3. **Reuse.** Messages and batches reuse their memory, and a visit passes over a channel with no open slot.

The path could have had simpler rules of its own. We chose to make it **do exactly what the general rules do,** with the same timers, so that they can take over at any moment and lose no time.
That gives a strong test: the simulator's digest of every envelope and its time must be the same with the path on and off. It was in 2,500 seeds. With no fault, and with a site dead, no slot of the reference load left the path.

Feeds, copies with evidence, subtitles, matching encoders, `standby`, and outside encoders' parts always take the general rules. So does an outside encoder's lead track while it waits for cues, and the tiebreaker itself.
**So channels that Lockstep transcodes gain only from the other two steps.** No message or record changed. A channel's tracks already share a batch, a sync and an envelope when they come in one turn.

## Measured

The benchmarks ran side by side on a shared machine, six times. These are medians, with the range.

| | Before | 1 | 2 | 3 |
|---|---|---|---|---|
| `BenchmarkChannelSlot`, six tracks, µs | 377 (330 to 429) | 313 (269 to 345) | 293 (255 to 346) | 265 (238 to 311) |
| Its allocations; KB | 319; 75 | 202; 47 | 202; 47 | 147; 36 |
| `BenchmarkSlot/differing`, ms | 60 (48 to 67) | 55 (46 to 65) | 45 (33 to 69) | 38 (35 to 51) |

The builds then took turns on a machine that ran nothing else. Each ran the mix, beside a cluster of 1,000 small channels in which two stores were paused for 20 s. Runs marked * were the machine's first, and slow throughout.

| | Before | After |
|---|---|---|
| The core's share of the stores' samples in the mix, % | 17.5*, 20.6, 21.5, 16.5*, 21.1, 19.9 | 16.0, 16.0, 16.2 |
| The stores' cores there | 2.78*, 1.96, 2.06, 2.95*, 2.26, 2.10 | 2.13, 1.97, 2.09 |
| Bad slots after the pause, of about 10,500. None was a gap. | 4,182*, 0, 1,405, 5,147*, 3,612, 1,488 | 304, 136, 39 |

**The core costs about 0.7 of what it did, and the aim of a third is missed.** That is some 5% of a store, which its total does not resolve. What is left is still flat: some 50 calls for each channel-slot, most of which find it out of the cache.
**The target for the pause is missed too,** by about a second. On a shared machine, that build had 593 late slots in one run, and 1,037 in another.

## The vote by rows

With one track the benchmark takes 148 µs, against 265 with six. So deciding a row at once could save at most 44% of the core, which is 7% of a store in the mix, and a real row would still carry six values.
It would need a new record and message, a second mode in voter sets, and a new proof. A track that is short would take a round trip more. **It was not built.**

## Fetches after a pause

Of the two returning stores' fetches, about a fifth were of bytes that the other had already offered. Its offer had made it the sender of a new route, to the third site. That site now fetches nothing if its peers' offers match.
The gain of this alone was lost in the runs' spread.

We first left out every such fetch. Some channels then took 13 s to return, in one run. On the lead track, the survivor's offer lacks the short window's mark, so the third site's offer is what opens ballot 0.
Those second fetches stay. One ballot for the lead's whole window would need a new format, and was not built.

## What failed

- **Chores once in a slot** were left out at first, for one seed's lag. [They are in now](resting-chores.md).
- **One record for a copy and its offer** would save about 1% of the core. It changed the simulator's runs, and one comparison of lags went from 22 ms to 28, where 25 is allowed. It was left out.
