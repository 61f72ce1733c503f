# Cuts around the store's core

## The problem

The aim was to halve what a store's node costs on [the mix](the-mix-measured.md), with spread epochs. **It was missed:** stores take 9% less in memory, and 13% less on a real disk.

Profiles of `6de71d87` had these thousandths of a core, as the mean of three stores. Each is one run under `perf`, which itself adds to the cost.

| | In memory | On a disk |
|---|---|---|
| The core | 174 | 167 |
| Serving regions: reading; sending; the rest | 30; 68; 10 | 82; 71; 9 |
| Uploads: receiving; parsing, hashing and staging | 39; 93 | 33; 84 |
| Trunks, both ends | 59 | 55 |
| The scheduler and its monitor | 88 | 72 |
| The media log | 90 | 21 |
| The votes log | 13 | 29 |
| The scrub, and other work for the disk | 15 | 29 |
| All, with what is not listed | 809 | 763 |

In a second, a store made about 18,000 system calls, 3,000 reads of files, 280 syncs and 2,900 context switches. It decides 250 channel-slots in that time.
So a slot's tracks already share their writes and syncs, and we built no call that carries them as one. Each still takes its own turns at the lock.

## What was kept

**[Huge pages](huge-pages.md)** for the heap.

**Small copies are read together.** On a disk, a read costs by the request and not by the byte, and a channel's tracks lie side by side. One read now brings those that a region asks for, or that the scrub checks.
Any that fails is read again alone, so the blame falls as before. A small copy also goes to the log only at its end, and so in one piece.
Reads of files fell from about 3,000 a second to between 1,100 and 1,500. On a disk, a later profile had 56 thousandths for reading in place of 82, and 12 in place of 29 for the scrub and its kin. That build had huge pages and a cheaper core too.

The two changes took turns with the commit before them, on 32 quiet cores. A cluster in memory ran beside one on ext4, with no fault and no bad slot. The first turn was the machine's first, and the second lost 4 to 6% of its time to the host.

| Steady, four runs | `ed8ff23a` | `50bd1da5` |
|---|---|---|
| In memory: three stores' cores | 2.73, 2.28, 2.19, 2.22 | 2.08, 2.09, 2.02, 2.03 |
| Four packagers' | 2.60, 1.94, 1.89, 1.93 | 1.84, 1.88, 1.75, 1.80 |
| Three encoders' | 1.25, 1.36, 1.32, 1.33 | 1.23, 1.25, 1.21, 1.24 |
| Lag at p99.9, ms | 325, 224, 233, 289 | 230, 265, 224, 218 |
| On a disk: three stores' cores | 2.67, 2.53, 2.39, 2.43 | 2.15, 2.19, 2.15, 2.14 |
| Median lag, ms | 205, 197, 183, 180 | 167, 166, 164, 164 |
| Lag at p99.9, ms | 561, 469, 309, 400 | 287, 279, 244, 248 |

Stores that are booked after their start also got [a ring that grows](a-ring-that-grows.md), which the mix does not show.

## What was not kept

| Idea | What we found | Why not |
|---|---|---|
| Sending growing bytes on a common beat of 20 ms | An encoder made 767 writes a second with it, and 788 without. A store switched 2,690 times, and 2,920. | The stand-in's bytes keep such a beat already, so the mix cannot show a gain. Real feeds were not tried. |
| Writing over a freed media file, in place of making one | A direct write of 512 KiB with its sync took 310 to 350 µs in place of 520 to 590, and 150 µs of processor time in place of 280. That is about 1% of a store. | Its old bytes stay until the head reaches them, which has no bound once channels end. A takedown promises that they go. |
| Timer slack of 2 ms, in place of 0.5 | One store's scheduler took 58 thousandths, beside 69 without. | The runtime's monitor would take that much longer to free a processor from a call that waits for the disk. A store of two cores has only two. That harm is reasoned, and was not measured. |
| One processor for the runtime | The scheduler took 41 | The same, and worse |
| Direct writes of the votes log | In a loop, a sync took 260 to 410 µs in place of 380 to 530, and a tenth to a fifth less processor time. That is under 1% of a store. | It was not built. It is the best of these, for its lag. |
| The receiver's own copy in reserve | [Tried before](spare-copies-unread.md#what-failed) | It puts a digest and a write into the slot in which a sender dies. |
| The kernel's TLS, with `sendfile` | This kernel has none | |

## What is left

The cipher, the sockets and the disk are about a third of a store, and would be there in any design. The core and the scheduler are another third. No function of ours has 1%.
The largest thing that a design could still remove is the archives' reading of the disk, which is about a twelfth. They would have to fetch each slot while it is still in the ring.

An encoder's uploading is its cipher and its sockets: about 58 of the stand-in's 380 thousandths. Its scheduler and ticks took more, and we changed nothing there.
