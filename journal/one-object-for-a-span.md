# A packager's third round: why a span is still an object for each track

On a mix of 500 channels, one in 25 of real size and all encrypted, packagers cost three and a half times a bare program that only fetches, checks and writes.
The aim was 0.65 of `c35a30af`'s processor time, chiefly by writing one object for a channel's span. It was missed.

## Where the time went

This is `perf` on three packagers, with 250 channels of that mix, `archive_span: 5`, archives in memory, and a tenth of the channels watched. It is one run of 20 s on a busy machine.

| Share | Work |
|---|---|
| 24% | Bytes: TLS 10, the file system's pages 10, two checksums and a copy |
| 17% | The scheduler and the runtime's monitor. Threads were woken 900 times a second, and 57% of them found nothing to do. |
| 14% | Viewers: requests, manifests, encryption and the fetches for those |
| 11% | Each archive object, whatever its size: 20 system calls, a goroutine, and its layout |
| 10% | Following rows and the stores' answers, and the core's timers |
| 6% | Metrics, scraped every 2 s, and the private port |
| 4% | The archive's looks and reports |
| 14% | The collector, stack growth, HTTP's own goroutines and the rest |

Once retention deletes, that adds about a tenth, most of it the kernel freeing pages.

## One object for a span

`go test ./test/archive -run '^$' -bench SpanLayout` writes a span both ways. These are µs of processor time for a channel's slot, two runs each, after the first change below.

| | In memory: tracks; one | On ext4 with no journal: tracks; one |
|---|---|---|
| Small, span 5 | 147, 160; 87, 77 | 631, 1,976; 340, 340 |
| Small, span 30 | 79, 77; 65, 65 | 357, 375; 67, 77 |
| Real size, span 5 | 3,776, 3,505; 2,864, 3,066 | 4,740, 5,149; 1,840, 1,699 |

A packager spends about 2,000 µs on the mix's mean slot. So in memory the format would save 5% at span 5, or perhaps 7% with the recorder's own work, and about 1% at the default of 30.
The disk's figures overstate it. Nearly half of their time was in `recently_deleted`, a scan that ext4 makes only when it has no journal, and that the benchmark's own clearing up feeds. Up to a third more was one lock, which the last change below spreads.

**It was not built.** The manual promises that an init segment and a track's objects play when they are joined, and an object with every track would not. Every older archive would still need the present layout, so listing, deleting,
erasing, verifying and salvaging would each have two. The case for it is not processor time: it makes a seventh as many requests to S3, and a seventh as many syncs. Build it if those come to be the limit.

## Changes

Each gain is the change's own part of the profile, before and after, in points of a packager's time with spread epochs. That is one run each, so a gain below half a point is noise.

| Change | Before | After |
|---|---|---|
| A folder remembers which mount it lies on, and makes folders only when a call fails. System calls on files fell from 3,740 to 2,490 a second. | About 3 | 0.9 |
| The core keeps two records decoded. With one, each status report and each new row threw the other end of the window out, for a third of a minute's key period. | 2.2 | Below 0.6 |
| Short-lived goroutines grow their stacks in one step (`base/stack`) | 3.2 | 1.1 |
| An answer that makes a View no fresher publishes none | 2.8 | 2.2 |
| A span's init segments are found without laying its objects out | 1.1 | 0.6 |
| A set that is unchanged keeps its memory, and only reports that are sent get their terms. With the above, allocations fell from 125,000 to 98,000 a second. | 2.0 | 1.9 |

Two more came later. A protected row's watched tracks share one request, as a clear row's did; the first used to go alone. And partial files lie in 32 folders, since writers spun on the lock of the one.
On ext4 that took a small channel's slot at span 30 from 320, 409 and 431 µs to 262, 337 and 357, in alternate runs.

## The result

These are 500 channels of the mix at span 5, steady for 20 s under `perf`, on 12 cores of a busy machine. Each round ran its builds one after another, and no run had a bad slot.
The source does the same work in every run, so its figure shows the machine's drift.

| Round | Build | Four packagers' cores | The source's | Allocations for a slot | A packager's memory, MB | Lag: median; p99.9, ms | Stolen |
|---|---|---|---|---|---|---|---|
| 1 | `c35a30af` | 1.97 | 0.19 | 931 | 1,054 | 315; 512 | 0.6% |
| 1 | Just before these changes | 1.93 | 0.20 | 978 | 1,112 | 297; 448 | 1.6% |
| 1 | After, with the wider burst below | 1.80 | 0.22 | 655 | 559 | 347; 545 | 4.3% |
| 2 | `c35a30af` | 1.51 | 0.17 | 975 | 1,046 | 273; 410 | 0.8% |
| 2 | Just before, spread epochs | 1.76 | 0.19 | 999 | 517 | 166; 278 | 0.7% |
| 2 | After, with the wider burst, spread epochs | 1.75 | 0.22 | 671 | 434 | 169; 415 | 6.9% |
| 3 | `c35a30af` | 2.03 | 0.16 | 959 | 1,050 | 288; 454 | 0.2% |
| 3 | After | 1.40 | 0.17 | 646 | 563 | 282; 403 | 0.6% |
| 3 | After, spread epochs | 1.58 | 0.18 | 681 | 430 | 155; 252 | 0.7% |

The release's own runs differ by a third, so the last round's 0.69 is not to be believed. Against its best run the result is 0.93, and the profile's parts add up to about 0.9. Spread epochs give most of that back.
Allocations fell by a third. Memory halved with one epoch, since small objects and runs no longer take buffers of 2 and 4 MiB. The smaller heap is collected twice as often, which cost up to 2.5 points. The default span was not run.

## What failed, and what was left

- **Wrong guess:** that a span's segments still came in many requests. A small channel's span of 5 is one request already, and a real-size one is cut only by the limit of 4 MiB. In a store, nearly all of serving regions is TLS and the socket, so nothing changed there.
- **A wider burst for the pace was built, and taken out.** The pace strings each beat's recorders out, and wakes a thread 26 times a second for them. With a second's worth at once, and the changes above, the scheduler's share went from 14.0 to 12.5 with spread epochs,
  and from 7.7 to 7.5 without. But a backlog then passed three times real time, which `TestTheReferenceLoadIsRecordedEvenlyWithinBounds` caught in one run of two.
- Without `fallocate`, real-size slots took 3,727, 3,211 and 3,490 µs in memory against 3,924, 3,143 and 3,666, and no less on ext4. It stays, since it lets a full disk refuse before anything is fetched.
- A segment is still checked twice, as it arrives and as it is written. The second costs one point, and is all that stands between a reused buffer and the archive.
- The 20 ms tick and sweep cause a sixth of the wakings, or perhaps 2.5 points. The tick is also how a packager measures its own overload, so it was left.
