# A packager's wake-ups in a large region

## The problem

On Friday night 160 packagers took 74 cores, and one with 19 channels of its own took 0.28, against 0.48 with 611. So most of the cost did not follow its channels.
On those machines, to wake a core from idle costs 65 to 90 µs, and an echo on a busy one 17. A packager switched threads about 5,000 times a second.

Eight profiles of that run, of four packagers, give these shares in percent. They leave out much of the kernel's time for waking. Archiving was about a third.

| | |
|---|---|
| Reading and writing links | 11 |
| Decoding rows, and publishing Views | 9 |
| Changes of plan. Nearly all of it was walking the channels that had not changed | 7 |
| Collecting garbage | 7 |
| Go's scheduler | 6 |
| Viewers, and their manifests | 6 |

The run's metrics showed what one group cannot. The packager that we looked at owned 595 channels and was a proxy of 180. By the load's arithmetic, three in four of those had had one request, from a viewer who changes region.
That gave it two links with nearly every other packager of its region, each with its own heartbeats. A channel that nobody watches was already neither rendered nor fetched for viewers.

## The changes

1. **The runtime has one processor until that is full** (`usage.Processors`). With a second one idle, nearly every goroutine that becomes ready wakes it.
   The number doubles after 60 ms at 80%, or when goroutines queue for 4 ms at two ticks in a row. After 500 ms without either, it falls to what the load needs.
2. **Rows wait for a heartbeat if a proxy has no viewers,** and so do its reminders and their answers. A new viewer makes the proxy ask anyway, and the answer brings the rows.
   Heartbeats between packagers come every 360 ms, not 200. An owner counts as out of reach after 1.2 s, as before.
3. **Two packagers share one link,** unless both dial at the same moment.
4. **A blocking reload that is fresh wakes nobody.** The core hears of it at its next tick.
5. **A repeated row is decoded once,** and a slot's manifests take memory only when they are asked for.
6. **Changes of plan gather** for 0.5 ms for each item of a packager's share, up to 500 ms. The first after a lull does not wait, and neither do stores and encoders.
7. **A heap under 384 MiB may double** between collections, where it grew by half. The bound on memory is unchanged.

## What they gained

On a quiet 32-core AMD EPYC, with the two builds in turn, three times each. No run had a bad slot. Lags are in ms. The later build also had [a change to the stores](#rows-that-wait-at-the-stores) that was not kept.

| | Cores of packagers | Median lag | p99; p99.9 |
|---|---|---|---|
| 48 packagers and 18 stores, before | 6.59, 6.23, 5.85 | 151, 150, 148 | 202, 202, 198; 293, 292, 293 |
| After | 4.08, 3.90, 3.79 | 151, 152, 152 | 211, 210, 211; 293, 289, 293 |
| The mix with one epoch, before | 2.61, 1.55, 1.59 | 331, 234, 247 | p99.9 of 1,172, 408, 659 |
| After | 1.43, 1.34, 1.32 | 235, 245, 234 | p99.9 of 738, 688, 617 |

The first is `scenarios/friday-night-small.yaml` for 55 s, with 800 channels and viewers, six groups, the default span, and 200 bookings as its only fault. Each store and packager was held to four cores. Its lags are from 5 s on.
**So the p99 there rose by 10 ms.** The second is `bench/mix -sites ashford -- --set=cluster.spread_epochs=false`, with lags before the fault. Its first run was dearer in every role.
Neither has been repeated on separate machines.

One run on eight busy cores had another build in each region, of eight packagers with 30 channels and 30 proxied ones each. Each row adds to the one above.

| For one packager | ms of processor a second | Switches | Writes |
|---|---|---|---|
| Before, on four processors | 113 | 1,661 | 346 |
| Change 2 | 101 | 1,510 | 309 |
| Changes 3 to 7, and links that are written by the goroutine that has the envelope | 91 | 1,412 | 300 |
| Change 1 | 78 | 923 | 250 |

Changes 3 to 7 were not measured one by one, and no share here was large enough for change 6 to act. Its test takes 50 changes in 3 s in at most nine sets.

## How many processors

| Fixed number, on eight busy cores | 8 | 4 | 2 | 1 |
|---|---|---|---|---|
| ms a second, with 150 small channels | 159 | 146 | 137 | 117 |
| With 100 | 130 | 125 | 114 | 93 |

[A fixed number](serving-cost.md) was turned down before, since a rush of viewers would find no more. Now 64 clients that ask again at once got 62 and 63 thousand playlists a second, against 67 and 61 with all eight from the start.
With 512 clients it was 81 and 81, against 81 and 77. The first 100 ms of a rush had 3,700 to 6,600 answers, against 5,500 to 9,800.

**The first rule also doubled them when two ticks in a row were 5 ms late.** It saved 11% against four processors, with a mean lag of 167.7 ms against 167.2, but went to eight for up to a third of the time on a busy machine.
A timer is late when the machine is crowded, and more threads make that worse. Processor time alone will not do either: a process whose host takes 30% never reaches 80%. So the second sign is how long a goroutine that yields must wait.

## Rows that wait at the stores

Three stores announce each row, and only one that has counted its votes can be first. In [repeated-rows.patch](../experiments/packager/repeated-rows.patch), which applies to `8eb2b13b`, the other two send it with their next envelope, or 50 ms after their last.

One site's store had it, and then the other two, with 250 small channels and eight packagers. Their writes a second fell from 1,680, 1,708 and 1,459 to 1,513, 1,506 and 1,141.
Processor time moved less than the runs differ, at stores and at packagers. With 60 channels on a store nothing showed, since rows that are over 50 ms apart do not wait.

**It was not kept, because it fails `TestASitesReturnDelaysLiveOnBusyStoresAboutAsMuchAsItsLoss`.** With the third site lost and then back, the worst lags went from 437 and 515 ms to 369 and 475. Both are lower, but they may be only 100 ms apart.

With it and changes 2 and 5, two of 3,000 fresh seeds of the simulator were late, against one before. Both fail without the patch too. The new one, 772814, has stores come back with little to spare.
Of 40 more seeds of that scene, the same two failed before and after.

## What stands in the way

- A change of plan still walks the whole share, in the node, the core, the origin and the archive. It is only done less often.
- Each link still carries about three heartbeats a second each way between packagers, and five with a store, since 0.5.0 ends one after 2 s of silence. Moves that scatter a packager's channels over many stores multiply the latter.
- The rest is flat. No other part that we measured outside archiving and links is over 4%.

## A store that is behind

- **Refused manifests.** In that run, the refusals that the judge printed came after a needed store had answered no question for 4 s, or followed such a wait. A manifest needs one round trip through that store's queue, and a slot several.
  So we expect such a channel to be late too, though 1,254 of 12,735 bad slots counted only as refused. A longer wait would gain only between 4 and 6 s, and would hold the viewers of a region that is cut off. It was left as it is.
- **Questions** to such a store slow down to one or two a second for each channel that has a request waiting, which is still more than a sound one gets. Allowing one at a time would double the wait for an answer, so it was not built.
- **A control call that times out closes its connection.** On an overloaded machine, three stores that were also members spent 24% on handshakes, most of them for such calls. That is not mended.
