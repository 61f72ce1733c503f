# Friday night's groups on separate machines

## The question for one group

On one machine, [slow nodes](../scenarios/slow-machines.yaml) are made by stopping processes. On rented machines they are made by the host, which takes time from the whole system, its network included.
One machine also hides what a packet costs. Neither can be tried here, so one group of 500 channels runs on the 16 machines that it would have on Friday night.

1. Does a node's measure of its own stalls follow its host's stolen time, and do channels leave such a host before a site fails?
2. What are the lag and the cost of a group through Friday night's faults, with a real cut in place of paused processes?

## The question for five groups

One machine of 32 cores is saturated by 2,000 channels, and there a packager cost twice as much among 32 as among 8. That may be the crowding of one machine, or a cost that grows with the cluster.
Five groups, with 2,500 channels on 73 machines, are the smallest cluster that is both larger than that and not crowded.

1. Does a group cost more among five than alone, and for what?
2. Is there a bad slot when the control members are ordinary stores with channels, and a region has ten packagers?

## The runs

Each is `scenarios/friday-night.yaml` cut down to one group or five, with spread epochs, on machines of 4 virtual cores: two stores at a site and two packagers in a region for each group, and an encoder beside each store.
The control members were ordinary stores. Links had the profile's round trips, and those between sites carried 2.5 times the bitrate. Archives were in a mock of S3. A store and its encoder died at 70 s, and another site was cut off from 102 to 162 s.
Traffic went through tunnels that took about as much processor time again, and the machines' speeds differ by up to a factor of two. No datagram was dropped in any run. Lags are p99.9 / worst, in ms, and cores are those of 5 to 65 s.

| Groups; build; seed | Cut off | No fault | Site lost | 30 s from its return | Cores of stores; packagers | Most stolen at a store | Bad slots |
|---|---|---|---|---|---|---|---|
| 1; `a6a46f6d`; 688549744 | Brennan Point | 357 / 441 | 837 / 948 | 1,232 / 1,508 | 3.9; 3.0 | 33% | 1 of 78,922 |
| 5; `e811a465`; 892618166 | Brennan Point | 1,485 / 3,332 | 737 / 1,320 | 728 / 1,125 | 22.3; 26.7 | 41% | 3 of 381,250 |
| 5; `6040d955`; 166210740 | Ashford | 1,166 / 2,580 | 69,086 / 79,548 | 71,304 / 79,548 | 21.9; 20.4 | 35% | **14,930** of 371,056 |

- **The first run's bad slot** was saved. A store broke off its answer to the judge near the end, by its size because the copy was [overwritten in memory](store-node-cuts.md) as it was sent. Its tail led to the work on [a site's return](a-sites-return.md).
- **The second run's** were refused keys, and its tail was one slow store. Both are traced below.
- **In the third,** four slow hosts were left, the last of them while Ashford was away. Live stalled in two groups, [from before that move](#a-stall-that-the-move-did-not-cause), and a store crashed. Its bad slots were late or refused, and none was an avoidable gap. The run that was to lose Coralline was not made.
- **Cost** is 6.9 cores for one group, and 9.8 and then 8.5 for each of five, where the target allows 5.5. The packagers' fall is between single runs on different machines.

In the second run, some init segments could not be archived. The mock drops an object that two of its machines are sent at the same moment, which fits the errors. The third run's mock keeps it.

## Three findings in the five groups' run

### The 503s were for keys

The three bad slots were not manifests. Each answer had 59 bytes, which is the length of one message only: that no key is recorded for the slot.
The observer had asked a packager of another group for a built-in key before that had listed the channel. A packager checks its wrapping key against a record, and with no rows it looked only at the channel's first slot, which it could not read.
Such a request now waits for the packager's first rows, as one for an init segment does. If none come in two segments, the archive is tried as before.

### The tail was one slow store, and no packager

Of 4,200 listings that took over 900 ms, 4,177 took over 700 ms in every region. From 35 to 68 s a region listed a slot at most 289 ms after the first, and 144 ms at p99.9.

| Lag from 35 to 68 s, ms | Group 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| p99.9 | 492 | 315 | 2,523 | 325 | 312 |

The host of `brennan-point-store-3`, in group 3, had 40 to 69% of its time stolen for two minutes. Once its site was cut off, that group's p99.9 fell to 551 ms. So this store was far worse than a dead one, for two reasons.

1. **It kept its channels,** and went from 239 to 283. It reported stalls of 10 to 25%, where [a slow node](slow-machines.md) needs 25% for seven reports. No other store passed 10% before the cut, and most read 0 or 1%.
2. **Routes can return to such a store.** We stopped one simulated store for 60% of the time, in stalls of 2 to 40 ms, under the load of `TestASlowSiteIsNoWorseThanADeadOne`. With two sound sites, lags reached 2 s.
   In the one run that we traced, it became a sender again 6, 10 and 16 s after the routes had left it. Its copy was then slow to cross, it began a ballot for that copy, and it ejected the sound receiver.
   The real stores left no such trace, so it is not shown that they did the same.

[The rule for slow nodes](slow-machines.md) has since been replaced, and [routes stay off longer stalls](overworked-stores.md#routes-and-a-store-that-stalls). A threshold near 10% for stores would have told this one from the other 29. Packagers need their own, since healthy ones read up to 27% with their ticks' lateness.
It must be tried on a crowded machine too, where healthy nodes have read 16 to 34%. Routes could also keep off a store for as long as it says that it is overloaded and the other two do not.

### A proxy's cost was in questions, and not in rows

An owner took each question of a proxy for a viewer's poll, and renewed its leases three or four times a slot for the next 10 s. Both owners did so, and vouched anew for each longer lease.
That undid [renewing once in a slot](aged-archives.md) for every viewer at a proxy, as four in five are among ten packagers. Three rules replace it:

1. An owner renews ahead only for its own viewers. A proxy renews for itself, and its question makes the owner ask the stores if little of the lease is left.
2. A renewal that no viewer waits for goes only to the owner that gave the last lease. Any other question goes to both, and both still send rows.
3. Polls start renewals only once a second one has had to wait, so a viewer who passes through costs one question.

What makes a View fresh is unchanged. The counts are from the rig of `TestAProxyCostsWhatItsViewersAsk`, for 30 slots of one channel, with stores 40 ms away.

| At the proxy | Questions to stores: before; rules 1 and 2; all three | Questions and vouches between packagers | Requests that waited, and for how long in all |
|---|---|---|---|
| Blocking reloads | 714; 138; 96 | 422; 141; 93 | 1 for 42 ms, as before |
| One request | 261; 69; 12 | 149; 73; 10 | 1 for 42 ms, as before |
| A poll every 2.03 s | 774; 339; 330 | 708; 355; 345 | 9 for 346 ms, from 9 for 186 |
| A poll every 11 ms | 3,654; 3,315; 3,318 | 3,070; 2,628; 2,629 | 1,033 for 45 s, from 1,108 for 49 |

The price is in the third row: a poll that finds no lease at its proxy less often finds one at an owner, and waits for the stores.
**The gain in processor time was not measured.** Two drills to compare it did not start on a saturated machine.

Rows are not held back for batching. That would add lag, and with 40 packagers in a region two of them share too few channels to fill a batch.
What still grows with a region is heartbeats: five a second each way for every owner that a packager is a proxy of.

## The question for five groups again

The rule for leaving a slow host was fitted to the records of those two runs, and a guest's cost was cut by counts in a test. On machines that neither has seen:
does the rule leave the slow hosts and no others, and do packagers take fewer cores? Each of the other two sites is lost once.

## A stall that the move did not cause

In a run of `6040d955` with 2,500 channels on 73 machines, 14,274 slots were late, by up to 80 s. Ashford was cut off from 102 to 162 s, and at 120 s the 365 channels of `brennan-point-store-10` were moved off it as slow.
The first guess was that this move had waited for the absent site. The observers' records say otherwise: the lateness began 8 to 12 s before the move, and the worst of it was in another group.

The table counts the channels of the cluster file whose slot was listed over 3 s late, or was in no live manifest that an observer got though the slot of 190 s was. In these columns, groups 2 to 4 had at most one between them.

| The slot ended at, s | 104 | 108 | 112 | 116 | 120 | 128 | 136 | 144 | 160 | 172 | 188 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Group 5, that of store 10 | 0 | 93 | 152 | 285 | 388 | 389 | 324 | 60 | 62 | 0 | 0 |
| Group 1, that of store 6 | 0 | 0 | 71 | 179 | 114 | 96 | 105 | 106 | 102 | 109 | 95 |

1. **Store 10's host lost half its time,** while its vote was needed. Most of its channels were on time again 24 s after the move, with Ashford still away. The host's spell ended at about 130 s, so the move's share in that is not known.
   About 60 stayed late until Ashford returned, which was not traced. Nothing here speaks for keeping channels on a slow store while a site is away, so that rule is unchanged.
2. **`brennan-point-store-6` could not keep up with its own work.** Its machine took about 1.7 times its neighbours' processor time from the start, for no more channels. Earlier moves took it from 230 channels to 320.
   After the cut the machine stayed 80% busy, with little stolen. Uploads from the encoder beside it timed out, and so did requests for its status. It was never found slow: [its lock was full](overworked-stores.md).
   No profile was taken, so what it spent its time on is not known. The records do not name a channel's store: the link is by group and time.
3. **`ashford-store-1` [crashed](bugs/dropped-channel-crashes-a-store.md) at 170 s,** and its channels were reassigned at 192 s. It too is in group 1, which is probably why that group stayed late after the heal. That is fixed.

## The question for twenty groups

Five groups cost more each than one, and their tail came from single machines. Twenty have four times as many machines that can be slow, a control log with 10,000 channels, and regions of 40 packagers. No smaller cluster has those.

1. Where does a slot's time go at full size, and why are the last slots last? One run of `9b6c3242` answers that, before anything is changed for it.
2. Do the 19,101 avoidable gaps of the last release come back, now that the stand-in encoders' sockets do not overflow and every machine counts its dropped datagrams?
3. On the final design, is there a bad slot with each site lost once, and once with a common epoch?

## Twenty groups

Each run is the whole of `scenarios/friday-night.yaml`, with the links, tunnels and mock archive of [the smaller runs](#the-runs). There are 120 machines of 4 virtual cores for stores and their encoders, three for the control members, and 80 of 8 cores with two packagers each. Eight observers watch.

### One source cannot feed them

The first run, of `9b6c3242` with seed 101028822, says nothing of the product's lag. Its one source sent 45 to 100 MB a second, was 500 ms late from the start, and its machine dropped 988,005 packets. From 30 to 120 s no sampled slot was listed with media.
Two observers started too late, so there is no whole verdict. The first one alone counted 1,812 avoidable gaps.

The source now runs in [shards](../docs/drills.md#separate-machines), each for a fifth of the encoders. In the next run no source dropped a packet, and there were 3 avoidable gaps in 1.4 million slots, though stores were far more overloaded than in the last release's runs.
A late shard then excused the gaps of every channel. That is fixed, and the judge had excused none in these runs.
The 19,101 gaps of that release came while its single source was behind, on the same kind of machine. That and this pair of runs are the evidence that **they were the rig's.** Those slots themselves can no longer be examined.

The ruined run did show a cost in the product. Every late channel's source time went into the plan, 500 at a time, and the members spent 60 to 70% of 2.5 cores encoding and sending the same records to each of dozens of nodes. Bookings waited 27 s, and 713 were refused.
A member now encodes a record once. That takes `BenchmarkChanges` from 13.4–15.8 ms to 2.8–3.6 ms, on a busy machine. No booking was refused in the next run, but its source was on time too.
`lockstep load` every 20 s took a fifth of the leader's time in that run, because it parses the channels of every store that has been emptied. That is not fixed.

The mock archive told every machine of a region of every object, and took 96 cores. It now tells one, and takes about 40.

### The question before the last runs

[The next run](where-the-time-goes.md) was lost to stores whose lock was full. Its machines of 4 cores ran one store each, where [the manual](../docs/scale.md#large-hosts) asks for two.
Five groups are enough to ask whether two a machine halve the lock's busy time under real stolen time, and at what cost.

Both runs are of `21a286ef`, which [sheds channels by the lock's busy time](bugs/overworked-store-keeps-its-channels.md), on the same 57 machines. Ashford was cut off. The median machine lost 5% of its time to its host. **Neither had a bad slot.**

| Stores on a machine; seed | No fault: p99.9 / worst, ms | Site lost | 30 s from its return | Lock busy with the site away, %: median; 90% | Cores of stores; packagers |
|---|---|---|---|---|---|
| Two; 789354278 | 389 / 572 | 691 / 1,276 | 620 / 929 | 15; 27 | 26; 22 |
| One; 712840861 | 422 / 602 | 419 / 1,398 | 797 / 1,515 | 17; 23 | 18; 21 |

Our guess was wrong. Half as many channels left a lock as busy, since the time for which it is held includes waiting for a core, and the second store adds to that. So the last runs keep one store on each machine.

### The last runs

Four runs of `058e4844` followed each other on one set of machines. Their figures are below, and [another entry](where-the-time-goes.md#the-second-table-058e4844) has the phases.
The seeds were 873998181, 873656641, 498742560 and 567447024. No socket dropped a datagram, but the machines' devices dropped 51,311, 1,433, 1,875 and 9,056 packets. The judge excused no gap for the source.
The run of `e02d4419` before them had 133,749 bad slots, on machines that lost somewhat more time to their hosts. Sixteen of those were reported as unsaved, in the second in which the rig stopped the stores; it now stops them later.

| | Target | Ashford lost | Brennan Point lost | Coralline lost | Brennan Point lost, one epoch |
|---|---|---|---|---|---|
| Bad slots, of 1.4 million watched | None | 635 | 5 | 10,784 | 92 |
| Avoidable gaps among them; the rest were late or refused | None | 0 | 0 | 1 | 0 |
| Bookings refused, of 1,000 | None | 462 | 136 | 763 | 67 |
| Lag with no site lost: median; p99.9, ms | | 165; 839 | 158; 503 | 158; 631 | 232; 871 |
| From the loss until 10 s after the return: p99.9; worst, ms | 500; 1,000 | 7,570; 19,796 | 1,752; 6,995 | 81,627; 88,732 | 3,660; 8,188 |
| Slowest gap to be listed, s | 5 | 3.4 | 3.2 | 3.3 | 3.4 |
| Cores of stores; packagers | 110 in all | 87; 102 | 82; 99 | 84; 103 | 76; 101 |
| The dead store's channels have three voters again, s | 15 | 19 | 14 | Not within the run | 23 |

1. **Bookings.** Until 80 to 100 s, the members sent about 200 MB a second of channels' records, and the leader took 2.2 to 2.6 cores, two thirds of it for that. Afterwards, 17 changes a second needed 2 to 20 MB. Bookings waited up to 18 s, past their start.
   At a cluster's start, the leader proposed one claim of a region's archive for each packager that it had heard, and each claim makes every store and packager fetch its whole share. That would be up to 160 claims of 280 MB each, which fits.
   We saw the repeated claims and the whole shares in a small cluster, but the large one's log was not kept. An archive is now claimed once. Any true claim, or change of a region's retention, still sends every share once.
2. **The third run.** Its members also lost 25 to 55% of their time to their hosts, and the lead changed twice. The store that died at 70 s was mended at 106 s, just after Coralline was cut off. Its channels then had one voter, and stood still.
   After the return, the other stores of that group had their locks 70 to 90% busy until the end. Shedding moved hundreds of channels, but too late to help.
3. **Other late slots** were mostly at a few stores with a full lock or a slow host, in the seconds before their channels left. The second run's five were at the return.
4. **The one avoidable gap** was in the dead store's group, in a slot that ended 3 s before Coralline was cut off. It is not traced further. Nor are the three of `e02d4419`, though one came as its channel changed encoder.

### The question for the claims

In the last runs the members sent 200 MB a second for their first two minutes, and bookings were refused. A small cluster shows that each packager's word makes a claim of its own, and that each claim makes every node fetch its whole share.
Is that all of it? Only the full count of nodes can say, but it needs no media: the same plan with nothing on air, on machines of one core, before and after.

The comparison failed: its output was cut short, and the machines were given back before that was seen. What is left is the run with the fix, from 30 s on. The other two members took 0.4 to 1.3 cores until 70 s and then 0.2 to 0.3, and the leader took 0.6 to 1.8 throughout.
So **the fix's gain is not measured,** and something else may load the members at a start.
