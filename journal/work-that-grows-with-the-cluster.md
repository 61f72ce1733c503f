# Work that grows with the cluster

## The problem

In a run of 10,000 channels on 120 stores, the median store's lock was busy for 22% of the time at first, and 40% after 80 s.
Some reached 80% and fell behind for good. Channels were being created and ended, and slow stores' channels were moved.

## What the run showed

These are from that run's metrics, and from profiles of three stores and two packagers.

- The lock's busy time follows the time that the store's threads wait for a processor (correlation 0.93), more than its channels (0.48).
  At 45 s, one store's work under the lock took about 0.28 cores, and its lock was busy for 0.48.
- The rise at 50 s came with the archives' first reads, when the median store went from serving 15 MB/s to 63. Those bytes do not pass
  under the lock, but take the processors from its holder. One store's lock went from 23% to 47%, and fell to 20% once it was cut off.
- Of the work under the lock, ticks were 27%, peers' messages 22%, the status, mostly for the judge's four probes of `/healthz` a second, 14% (a quarter at one store), and changes of plan 7%.
  So the first guess, that changes of plan had filled the lock, was wrong. Most of their cost is outside it, in parsing.
- The logs of seven stores name links to 21 to 91 packagers each, and to as many as 36 other stores.

## The changes

Each was measured by itself. The machine was heavily loaded, so counts are more certain than times.

| Change | Its share before, in that run | Measure | Before | After |
|---|---|---|---|---|
| A finding of `/healthz` stands for 100 times as long as it took, from 0.1 s to 1 s | 14% of the lock | Findings of 5 ms in 10 s of constant probes | 96 | 20 |
| A node parses a channel's keys and ladders only when they change | Parsing was 2.9% of a store | `BenchmarkAChangeThatLeavesTheKeys` | 710 to 1,000 µs, 459 allocations | 27 to 38 µs, 28 |
| A link sends its own heartbeat only after 400 ms with nothing else, and not every 200 ms | Link reads and writes were 17% of a packager | Both ends of 80 links, each with five envelopes a second each way | 134 to 144 ms of processor a second | 73 to 74 |

Nodes find a dead peer by their own envelopes, which are as frequent as before, and a silent link still ends after 2 s.
The cost is that an idle link may now end when its peer pauses for 1.6 s, where it took 1.8 s, and that a large store's `/healthz` may be a second old.

Two more changes only skip work, and were not measured alone. A packager remembers which channels it has found unchanged, where it compared
them field by field at every later change of plan (comparisons were 1.6% of a packager). A store whose peer falls quiet looks at the tracks of only the
channels that they share (the whole walk was 3% of the lock).

## What was not done

- **Waking the links' writers after the lock is released.** The guess was that they take the holder's processor. Of 21 samples of an earlier run in which a
  holder had just got its processor back, one was in such a waking. The rest were in interrupts.
- **Looking at a finished channel once a second.** One that has ended or moved away never counts as steady, so it has its chores ten times a second
  until the archives have it. They were 7% of an emptied store. The change cut 100 looks in 10 s to 10, but it failed one of 400 seeds of
  `TestASlowOrSickStoreIsLeftWithNoGapWhileASiteIsAway`, so it was left out. In seed 2, with or without it, the mender holds a slow store's last channel back for
  15 s, since it finds no store with time for it. That passes by about half a second, and the change shifted the run by as much.
- **Fewer heartbeats from packagers, or between stores that share no channel.** A node of the last release would take the longer silence for a fault,
  or have less margin before it did.
- **Slower dialling of a site that is cut off.** It was 5% of an emptied store and 3% of a packager, and up to 20 sockets for each peer. It would delay and spread the site's return.
- **A whole cluster before and after.** Two local runs of 500 channels on the old code failed on the loaded machine, so no total was measured here.

## A second reading

A model that had written none of this found no fault. No test had shown that a changed ladder, key, stage or topology is still read, so `TestAShareMissesNoChangeThatNeedsAChannelToBeReadAgain` now does. It fails if any of the four comparisons is taken out.
A node of `c35a30af` drops the links' own heartbeats unread, and has the same 2 s of patience.
