# Keeping rewinds out of live viewers' way

## The problem

A rewind is the costliest request there is: a read of a store or the archive, or a playlist of 10,000 entries to render
and compress. After a goal everyone makes one at once. Live lag must not notice.

## Three steps

1. **Separate resources.** Live reads, rewinds and recording each have their own share of the cache, queue and
   connections, and a quarter of the cores render long manifests. What does not fit gets a 503.
2. **Slow refusals.** On one core, 8,000 viewers who asked again at once drew 27,000 refusals a second, and the event
   loop took a third of the core. A refusal is now held for 500 ms, which costs a timer, and the same storm drew 5,700.
3. **Spare time.** A rewind that hits the cache passes no queue, and its large body stood in line ahead of live playlists.
   The loop now sends such bodies only when it has nothing else to do, for 1 ms at a time, and then rests as long.

We nearly removed the third step. In the storm that we had, of scattered reads, it made no difference to the lag, because
the fetch queue was the limit. It matters when everyone replays the same goal, so the benchmark now has that storm too.

`go run ./bench/origin -length 4s rewind`, on a quiet 32-vCPU AMD EPYC with 4 for the packager. 40 channels at a quarter
of real size, a live viewer on every track, 8,000 rewinding viewers. Medians (ranges) of three rounds, in ms. No live
request failed in any.

| Storm | Step 3 | Live lag, p50 | Worst | Slowest live segment | Rewinds served a second | Shed |
|---|---|---|---|---|---|---|
| None | | 110 (108-112) | 187 (164-205) | 27 (23-98) | | |
| Scattered | Without | 130 (117-130) | 202 (141-212) | 96 (94-130) | 14,300 | 11,200 |
| Scattered | With | 114 (113-118) | 177 (157-187) | 66 (61-84) | 14,200 | 10,300 |
| One replay | Without | 116 (105-118) | 244 (132-253) | 118 (115-237) | 36,500 | 8,900 |
| One replay | With | 108 (107-116) | 175 (125-179) | 38 (32-68) | 28,400 | 0 |

It costs a fifth of the cached rewinds' rate. In an earlier run of the scattered storm the median lag was 115 without it
and 120 with, so the gain in that column is within the noise; the slowest segment improved in both. Under TLS only the first
two steps apply.

## Long histories

A live manifest comes from the window alone, and a recording from the indexes of its own range, which are found by name.
So nothing should grow with a channel's age. `go run ./bench/origin history`, same machine, 40 channels, a packager
restarted with an empty disk:

| Age | Start to every playlist served, ms | Live playlist, ms | Ten minutes with `start=` | Ten-minute recording | MiB |
|---|---|---|---|---|---|
| 1 hour | 340 (193-361) | 0.18 | 0.39 | 0.69 | 28 |
| 14 days | 149 (86-386) | 0.18 | 0.39 | 1.14 | 29 |

Only the recording differs, probably because 20 random ranges of one hour overlap and find their indexes in memory. The live
channels' past is gaps, since nothing fed them; the recordings come from a made-up archive of 20,000 indexes that list media.

## Many channels from hours back

The rows that were kept for `start=` weighed about 200 bytes a slot, and digests have since doubled that. 400 channels from three hours back overran their 256 MiB, so each reload read the
archive again. A larger cache only moves the cliff. But a manifest needs no digest and no size: only where gaps and init segments change. Rows are now folded to that, and the live window supplies the newest.
`TestManyChannelsWatchedFromHoursBackCostInProportion` follows 800 playlists: the heap grows by 3 MiB, and reloads read no row. The first version read 3.27 million rows for 2.16 million slots, because a channel's tracks
all asked at once; they now share a read. The test has a simulated core, and does not measure cores.

A viewer who takes no delta updates still costs a whole playlist each slot.

## Stalled readers

2,400 readers who stop in mid-segment took a packager to 4.1 GiB against 1.1 allowed. There were three causes, and we changed them together.

| Cause | Now |
|---|---|
| Under TLS nothing weighed the unsent bodies | Both servers share one backlog |
| Its limit was the whole allowance, and the collector doubles what is kept | 192 MiB and a quarter of `cache`, and the heap grows by half between collections |
| A viewer is cut off only after a second, in which 400 MB more can arrive | At half over the limit, rewinds are refused |

The same load now peaks at 552 MiB without TLS and 454 with it, in one run with `cache` at 64 MiB. We did not set a memory limit in the runtime, because a packager that truly needs more, for held TLS connections, would then spend
its time collecting.

## A hung archive

Reads of the archive shared 24 turns with reads of the stores, and came only after the stores had used three quarters of the time. They now have their own turns, and a rewind asks the archive at the stores' first letdown.
Manifest jobs take a turn only for the part that needs an archive. With a folder that blocks, 16 of 16 rewinds that the stores held were served, and 44 of 44 from another region.
