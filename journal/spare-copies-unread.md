# Spare copies unread, and a short ring

## The problem

The targets were 0.65 of `c35a30af`'s processor time in stores, and half its memory. The load is *the mix*: 20 real-size channels and 480 small ones, with differing encoders, on two cores a store.
A profile with one epoch had these thousandths of a core, for one store. The machine was busy, so only their proportions mean much.

| | |
|---|---|
| The core | 194 |
| Parsing and staging uploads | 109 |
| Receiving them | 34 |
| First use of the ring's pages | 51, and 132 at the default span |
| Allocating and writing media files, in memory | 42 |
| Trunks, both ends | 51 |
| Serving, once archives keep up | 70 |
| The scheduler | 45 |
| Asking whether spare copies are needed | 10 to 21 |

All copying of bytes outside the kernel was 35 to 54, so removing one of the five copies would gain about 1%. We had expected more there, and left it.
Of 2.1 GB resident, the ring was 1.5.

## Small spare copies are dropped unread

Two of a slot's three copies are never published. A stream used to [put them off](hedges-and-spares.md) until a lull, which spread epochs do not leave. It now tells the core that the upload has begun,
keeps its bytes, and drops them once the slot is decided. If the route turns, or anything else sets the slot apart, it reads them.

- The encoder marks the end of a copy that is complete and has no evidence. Any other is read, so the status still shows which site was short. Older encoders mark none, and older stores ignore the mark.
- One slot in sixteen is read anyway, so that stores notice encoders that have come to match.

Parsing fell from 109 to 58, and keeping the unread copies costs 25, much as asking did. Their digests, writes and offers go too.
**This gains nothing for a feed, whose copies carry evidence, nor for parts or outside encoders.** Those small copies are now read as they come, and parts have lost the lull.

## The ring holds only the live edge

[The longer ring](store-bytes.md) kept every byte until the archives had read it: 22 s of ingest at the benchmark's span, and 109 s at the default. Archives now read the disk again.

| One run each, ten epochs, stores on a real disk, after the ring's first lap | Long ring | Short |
|---|---|---|
| Resident, MiB | 1,780 | 880 |
| Cores, mean of three stores | 0.69 | 0.81 |
| The same, for each core that the encoders took | 0.64 | 0.68 |

The second run lost 6% of its time to the host, so the last row is the fairer. **The short ring costs about 6% more processor time on a real disk, and a read of each byte that is kept.**
The kernel's cache then holds what the ring did, when there is room, so part of the memory has only left the process. We chose it because a store's size no longer grows with `archive_span`,
stores on one host need no budget for it, and there is less code. In a run of under a minute it also saves the first use of those pages, which flatters it.

## The result

Each pair ran in turn on 32 cores, against the commit that had just added spread epochs. The new build still had the receiver's reserve, which is below. Cores are the mean of three stores.

| | Cores: before; after | For each core of the encoders | Resident MiB |
|---|---|---|---|
| The mix, ten epochs, real disk, long ring in both | 0.70 and 0.80; 0.69 | 0.71 and 0.75; 0.64 | 1,730; 1,780 |
| The mix, one epoch, in memory, short ring | 0.61; 0.61 | 0.62; 0.58 | 2,130; 1,260 |
| 1,400 small channels, ten epochs | 1.53, and late; 1.00 | 0.69; 0.52 | 1,590; 1,640 |

One more pair, on a busy machine with data in memory, had 0.78 cores for `c35a30af` with one epoch, and 0.76 for the final build with spread epochs. For each core of the encoders that is 0.78 and 0.69.

So small channels gain most, the mix about a tenth, and **the target for processor time is missed.** Memory is at 0.5 to 0.6 on the mix, and no lower for small channels alone.

## What failed

**Keeping the receiver's own copy in reserve,** as the third site does. It took writes from three for each published byte to two, and about 3% off a store. But in the simulator, overloaded stores were later:
at 1.3 times their limit they decided 0.84 of what they could, and pinned seeds were late. Allowing it only while all three stores are calm cured some of those. The simulator sets its load by the steady work,
which this lowers, so part of that is a heavier test. We did not separate the two, and took it out.

## What is left

The profile is flat: no function of ours has over 1%. The core is a third, the cipher and sockets a sixth, and parsing a tenth. The next steps are the core's straight path, and one turn for all of a channel's tracks.
A channel's tracks already share an upload stream, a trunk's write and a sync, so we built nothing more for that.

## A second reading

It found no fault. A dropped copy is answered only once its slot is decided for media and that is synced, as a reserve is. Lockstep's encoders send cues and init segments apart from the copies, so none goes unread.
A drill with differing encoders and drop-outs killed one site six times, and had no gap in 3,168 slots. Differing cues and evidence were read, and not run.
