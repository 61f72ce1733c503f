# Groups: a node's cost follows its own channels

## The problem

Every store was linked to every packager and to every store of the other sites, and every node kept state for every
channel. Editions had just added another such cost: each node asked each store once a second.

## The shape

| Option | Against |
|---|---|
| Hash channels to groups | Adding a group would move channels at three sites at once, and sizes differ too much for a hash to balance. |
| A list of groups that names its nodes and channels | Every name twice, and an existing file must be rewritten to gain a second group. |
| **A `group` key on nodes and channels** | A node is in one group. |

A move names one time, and the sites follow 30 s apart. It becomes ordinary tenures, so stores, encoders and packagers needed
nothing new. A move must lie after the channel's start, and a channel that has not begun cannot change its group. Otherwise
three new stores would take its first seats on trust, while three old ones that missed the file still held them.

Homes are subscribed by the file, so a store that restarts announces at once. Any other packager is a visitor, and any message
from it subscribes. With a separate message alone, a row could fall between an answer and the first announcement. Only homes are
waited for as witnesses, but a visitor's word against a disk counts too.

## One store a site, or several

`scenarios/group-repair.yaml`: 48 channels at a twentieth of full size, differing encoders, four stores at each site. One store is
killed for 22 s. Two runs of each, on a machine busy with other work, so lag is not compared. No run had a bad slot. The figures
are for the eight stores of the other two sites.

| | Four groups of one | One group that hashes over four |
|---|---|---|
| Extra bytes fetched in 20 s of the fault, by all | 23, 22 MB | 19, 15 MB |
| By the store that did most | 20, 19 MB | 6, 6 MB |
| That store's fetching, against its own before | 2.6, 2.4 times | 1.7, 2.1 times |
| Most that any store fetched in the fault | 32, 32 MB | 18, 19 MB |
| Most that any fetched in 20 s before it | 12, 13 MB | 16, 17 MB |
| Processor time of a store in those 20 s, mean | 1.4, 1.6 s | 2.2, 2.1 s |
| Open files of a store | 117 to 141 | 174 to 282 |

Hashing spreads a repair as expected: the busiest store does a third as much of it. But it cost about 45% more processor time
all the time, and it balances a few dozen channels badly, so its busiest store starts a third higher. With 8 stores a site, two that
are down at different sites always share about one channel in 64; with groups, one such pair in 8 shares one in 8. The mean is the same,
and groups make it rare. One store a site is the default. The other shape is the same code, and is there for links that cannot take
a whole store's repair.

## Editions

"In force once two of a channel's voters accept" could be judged for each channel, with nodes following different files. We kept one
edition for the cluster: it needs two voters of every channel that it changes. A group that is down blocks only files that concern it.

| Who counts | Against |
|---|---|
| Every node | A change of retention has 8,800 nodes ask 2,400 stores. |
| `apply` | Files are also copied by hand. |
| **The first bench that the file concerns** | Those three ask every store concerned, while the file is pending. |

The verdict then spreads. A ring of groups would take 800 steps, and random peers cost a handshake a second. Group i asks groups
3i+1 to 3i+3, which is three lasting connections in and out, and seven steps. A new group's stores could declare their own
first file shared, since they are at three sites. So with no history, only the first group's word counts.

## 40,000 real-size channels, on paper

This is arithmetic, and was never run. 800 groups of 50 channels at 16 Mbit/s publish 640 Gbit/s, with 2,400 stores and 6,400 packagers. The busiest link between sites
carries 310 Gbit/s, or 500 with a site down, and each region's archive takes 6.9 PB a day in 4,700 writes a second. We expected these to break first:

1. Some machine is always slow, or down. That is what broke at 160 machines, and led to [mending](mending.md).
2. One bucket cannot take a region's writes, and when it falls behind every group's disks fill together. That led to [spread archives](spread-archives.md).
3. A site's loss is still one event for all groups. The other two then copy the terabytes that are not yet archived, which may take minutes.
4. Unless caches send a channel to its owners, a packager links to all 1,600 of its region, and every byte crosses the region twice.
5. A change of nodes or settings goes to all 8,800 nodes, and `status` asks every node from one host.

## What the rest of the cluster costs

The table is in [docs/scale.md](../docs/scale.md). We expected links to be the whole cost. With those gone, a packager at 40,000
channels still took 705 MiB against 30 at 400. Nearly all was garbage from reading YAML, which the collector kept. Handing it back, and making a
packager's channels and peers only when it has to do with them, brought that to between 96 and 120; we did not measure the two apart. That is still three times
its memory at 400. We take the rest to be the file itself, since a store grows by about as much. A store's `Reconfigure`, which holds the lock, takes 0.14 to 0.22 ms at all three sizes (`BenchmarkReconfigure`, busy machine).

### The memory was not all the file

A heap profile showed that guess to be half wrong. At 40,000 channels the file was 22 MiB of live heap. Another 22 were 2 MiB buffers, one for each tiny archive file
being written. A small cluster's packager has those too, but never touches them. Memory that the parser has used must be cleared first, and so becomes resident.

| Change | Live heap saved |
|---|---|
| A tiny file takes no pooled buffer | 22 MiB |
| The text is kept as an S2 block, which is also what is saved and fetched | 4 MiB |
| One copy of a group's name, and of a packager in the index | About 2 MiB |

Together they took a packager from 113 MiB to between 73 and 80, against 30 to 34 at 400. What is left is about 10 MiB of channels, 6 of nodes and index, half as much again for
garbage, and about 13 that the runtime keeps or leaves in part-filled pages after a peak of 250. The target allows 7 in all. That needs the file parsed in another process, and other groups' channels read from
disk when a guest asks. We did not build it: the cost is fixed, and a packager with viewers has a cache many times its size.
