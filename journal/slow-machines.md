# Leaving slow machines

Stalls now count only while [work waits long](moving-off-lagging-stores.md#moving-less), and late slots move channels by a quicker rule.

## The problem

On separate machines, the worst lag through a site's loss went with hosts that had lost half their time to other tenants. Three sites hide one slow store, since routes go round it. Once another site is lost, every slot needs it.
`scenarios/slow-machines.yaml` shows that on one machine. One host's store and encoder are stopped for half of the time, in stalls of 50 to 500 ms, and 30 s later another site is cut off.
The p99.9 through that loss was 1,835 ms, against 541 with no stalls.

## What is measured

| Option | Why not, or why |
|---|---|
| Processor time, which nodes reported already | A stalled node uses no more of it. |
| The kernel's count of stolen time | It misses a container's quota and other programs on the host, and some hypervisors give none. |
| How late the store's ticks are | That includes its own load. An overloaded store would give all its channels to a neighbour, which would then be worse. Evening out already sheds such load by degrees. |
| **How late a goroutine that takes no lock is woken** | Chosen. It is sampled every 47 ms, and a sample counts as stalled if it waits over 10 ms, which is one turn of Go's scheduler. Every role measures alike. |

So it sees no stall of under 10 ms, and reads 40% for stalls of 50 ms in every 100. A packager also keeps its ticks' lateness, since its audience moves with its channels.
The scenario's stalls read 38 to 52%. Healthy nodes were found slow only in the saturated drill below.

In one run of a group on separate machines, a store's host had 33% of its time stolen, and read 0 to 3%. That time came in short pieces, and 8 to 19% was still counted once the store was dead.
Its channels' median, p99 and p99.9 were 177, 276 and 363 ms, against 159, 237 and 273 on the site's other store. So it was hardly slow, and kept them. That run's tail came in the ten seconds after a site's loss and return,
alike for all channels and packagers, while the stores that carried it had at most 11% stolen.

## When a store or encoder is left

The first rule was 25% stalled for 10 s, which came from the scenario. A run on 73 machines then had the very case that it was for, and it did nothing. These are that run's 30 stores and the earlier run's 6.
Lags are to a slot's first listing anywhere, in each 10 s after the first, by the stores that a channel started on.

| Store | Stolen | Stalled | Its channels' median and p99, ms |
|---|---|---|---|
| Most | Bursts of up to 68% | 0 to 3%, with single readings of up to 11 | About 150 and 200 to 450 while all sites were up |
| The earlier run's | 33% throughout | 0 to 3% | Up to 172 and 309 |
| A control member, for 20 s of a site's loss | 11 to 19% | 7 to 9% | 253 and 964, against 180 and 351 on the other store of its group and site |
| The slow one | 45 to 69% throughout | 10 to 25% | Up to 280, and 664 to 2,387 |

So the measure was right, and tells the costly hosts apart where stolen time does not. The mistake was to read it as the share of slots that suffer. A slot waits for a node many times, and one stall makes it late.
The slow store also went from 239 channels to 283, since new channels kept off only dead and sick nodes.

The rule now counts late slots, in `mend/pace.go`. Each report's stalled share, less three times that of the site's quickest, gives the chance that one of ten wake-ups meets a stall. What passes 30% adds up, and at 5 s' worth of slots the node is left.
No second counts for more than one, so a burst of under 7 s is never enough. From half of that until its rest is over, the node is *shunned*: new channels and evening out keep off it.
The ten is an estimate. It and the 30% were chosen on these same records, and no other run has checked them. The 25% still decides for packagers, whose measure includes their own load and reads 4 to 20% when they are well. It also names nodes when all are slow.

The records have only an average every 10 s, so `pace_test.go` draws the reports behind them, with the spread that the slow store's averages imply.

| Replayed | First rule | Now |
|---|---|---|
| The slow store still has channels after 30 s | 38 of 40 draws | 5 of 300. The median is 22 s, and the worst 42 |
| One of six hosts with bursts is left within 100 s | 0 of 40 | 10 of 300 |
| Ten minutes of 2, 10 or 40 hosts that all stall alike, at 5 to 30% | Moves in 5 of 12 cases, up to 108 | None. In 160 more draws, 2 had moves, both with 40 hosts at 30% |

A lower fixed threshold was tried on the same shapes. It found the slow store as soon, but among ten hosts that stalled alike, noise made one seem three times quicker in most runs.
For the same reason the yardstick is the worse of a short and a long average, and in a large site it is the quickest tenth's. The mean wait would be a more direct cost than the share, but no run has recorded it.

One drill had the scenario's stalls cut to a fifth, which read 16%, on a machine with a load average near 380. The encoder was left after 20 s. **The store was not left in 56 s.**
That is as designed if its one neighbour read over 4%, but the readings were not kept. There were no gaps or bad slots.

## What is done about it

A stall delays every channel alike, so shedding some would not make the rest quicker. A slow node therefore gives up all of them in one round, to the four least busy nodes that are three times quicker.
That is in `mend`, which already had takers, room, hosts and a pace for whole stores. Evening out moves 8 channels in 5 s, and would need 150 s for 250.
The move is an ordinary assignment with 5 s of notice, and not one made at once, since the old store still works. Verdicts are relative, so a spell that slows every machine moves nothing and puts nobody on probation.

A channel that is slow at two sites moves at the second 9 s after the first. With slow hosts at all three, the last would take about 35 s.

**While a site is away,** the old rule was to replace only dead encoders. It is deleted. A store is now replaced whenever two of the channel's voters are in touch, and it may be one of them.

**Packagers** already handed over, up to a quarter of a region. Beyond that a slow one stayed the first owner, from which every proxy fetches. It now becomes the second.
A busy spell of a whole region also put all its packagers on probation, after which none could take even a dead one's channels.

## Measured

These are single drills of 24 channels at a twentieth of real size, on seven cores that were shared with other work. The last has 500 small encrypted channels with spread epochs, on twelve. All had two stores and two encoders at each site.

| Fault | Worst lag in each 2 s, ms | Moved after | Bad slots |
|---|---|---|---|
| One host; a site is cut off at 30 s | Up to 757, and 492 through the loss | 10 s | 0 |
| Hosts at two sites; the same loss | Up to 971, and 383 through the loss | 11 and 21 s | 0 |
| One store, while a site is away and the third drops out every 4 s | Up to 871, and 282 to 451 from 20 s after the first stall | 11 s | 0 |
| One host with 261 channels; the same loss | Up to 932, and 628 through the loss | 11 s | 0 |

With a site away and syncs of 1 s, a store's channels were reassigned after 10 s, but were live again only after 32 s, since that disk takes part in deciding the move. Before, they stayed late for as long as the fault lasted.
The simulator plays that case and the stalls, with a third site that keeps dropping out, and 300 seeds had no gap. Its first version drew each sync from 0 to 1 s. Half of those are under the 500 ms that count as sick, and 8 of 300 runs were not mended in 30 s.

Two drills on twelve cores had Friday night's faults on small channels, with two stores to a group at each site and a starved packager in each region. Hosts at two sites stalled from the start, and another store while the third site was away.

| Groups; channels | The first hosts' channels had new voters after | Worst lag, ms | Bad slots |
|---|---|---|---|
| 2; 160 | 18 and 20 s | 917 before that. 1,201 while the last store stalled, and at most 406 from 18 s after its first stall | 0 |
| 4; 240 | 18 and 30 s | 4,065, at the site's return | 0, but 3 of 24 bookings were refused after up to 8 s |

The second had 80 nodes, which saturated the cores: even healthy ones read 16 to 34%. Few were then three times quicker than the slow ones, so encoders took 44 s to move. Two members' stores lost channels as the cluster started.
Its refusals and its slow return were not traced.

With 10,000 channels and a slow host at each site, the round that decides 1,500 moves takes 44 ms (`BenchmarkLeaving`).

## Wrong guesses

- **That an encoder could move whenever a store could.** The old one stops before the new one has a whole segment. With a site away and the third dropping out, that gave 42 gaps. An encoder now waits until both other sites are fed.
  So a slow encoder keeps its channels while a site is away, and always beside a tiebreaker. To move it then, the old one would have to go on until the new one delivers.
- **That a move which the stores call unsafe could count as under way.** It was asked for again and again, and held up the same channel's move at another site for ever.
- Rests that doubled let a channel which slows its own store move 10 times in an hour. Growing fourfold gives 7, and then about two an hour.

## Left open

- A channel whose two owners are both slow keeps them if over a quarter of the region is slow.
- What a proxy gains by the change of first owner is shown only by the plan. One attempt to time its fetches was too noisy to show a difference.
- A control member stays on a slow store.
- If nine in ten of a large site's stores are slow, none is left.
- A store or encoder that stalls from its own load is left like any other, if a neighbour is idle. The rests limit how often.
- The present rule has not yet run on separate machines. The drills under "Measured" were made with the first.

## A second reading

A model that wrote none of this put the syncs of 0 to 1 s back in the simulator's story. Such a disk is only just sick, so the verdict takes longer: all of 300 runs were mended in 60 s, with no gap.
The story now plays stalls, and syncs of up to 1, 2 and 4 s. Fresh seeds at 2 s showed a real fault: the two stores [outbid each other](bugs/slow-disk-duels-over-voters.md) while the channel was sealed.
