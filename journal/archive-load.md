# Recording 6.4 Gbit/s without disturbing live slots

**Problem.** Every channel ends its span at the same instant. Written at once, a minute of 400 channels
is a burst of 48 GB through the stores and the packager that live slots also need. After an outage
the backlog is larger still.

## Spreading and bounding

Each channel waits its own share of three quarters of a span. An object streams through one segment at
a time, or 1 MiB of small ones; holding whole objects would take 56 MB for each top rendition.

The first version ran 64 channels at once and looked at every channel every 20 ms. Arithmetic showed that
64 is too few: from a store 80 ms away a span's 180 segments take 14.4 s, so 64 carry 267 channels. A
larger count would be unbounded in bytes, so a turn is now charged its channel's largest segment
against 256 MiB. Each channel sleeps in a goroutine of its own. A test on a fake clock holds one packager
to the reference load at 80 ms, to the budget, and to twice the mean rate in any second.

With no bytes to move (`go test ./internal/archive -run xxx -bench Recorder -cpu 4`, three runs on a busy
32-core AMD EPYC), one packager keeps up with 400 channels on 70 millicores and 9 MiB, and with 4,000 on
315 millicores and 72 MiB. That includes the stand-in stores.

## Takeover made an overload permanent

We had thought that a needless takeover only wastes a little work. On separate machines at real size,
with eight packagers on one slow SeaweedFS, it did worse. Once an owner was half a span late, the
others joined in one by one and wrote the same objects, so the slow server got several times the load
and never recovered. Our tests had made the archive slow, but never slower for being used more.

Lateness cannot tell a dead owner from a slow archive, so a packager now asks. If nobody before it in
line answers, it takes over. If one does, it waits for five spans of standstill, and takes over only if its
own channels are being written in time, which shows that the trouble is the owner's alone. Those who
wait also list the archive less often. A test makes every write take four spans, and demands a single writer.

## Direct or buffered writes

`go test ./test/archive -run xxx -bench WriteSpan -benchtime 60x -count 3 -cpu 4`, on the same machine's
virtual disk, with 16 writers. Digests and syncs are included.

| | Processor seconds for each GB | GB/s |
|---|---|---|
| Direct, from 256 KiB up | 0.41, 0.41, 0.46 | 1.63 to 1.78 |
| Through the page cache | 0.65, 0.66, 0.67 | 3.08 to 3.17 |

We expected direct writes to win both. They are slower here, perhaps because each writer waits for every
megabyte, and because the benchmark deletes each file at once, so the cache never has to evict.
They ship all the same: they take a third less processor, twice the 0.8 GB/s that a region needs is enough, and
69 TB a day that nobody reads should not pass through the cache.

## Pacing a backlog: no gain that we could measure

A packager fetches at most three times as fast as its channels run. `test/archive/backlog.sh` blocks
all four archives for about 24 s at 400 channels (bitrate scale 0.05, archives and stores in memory, an
otherwise idle 32-core AMD EPYC), then frees them at once. Cells are the range of each slot's p99 lag in ms.

| Run | Paced: blocked (12–20 s) | Paced: catching up (22–34 s) | Unpaced: blocked | Unpaced: catching up |
|---|---|---|---|---|
| 1 | 211–258 | 196–255 | 243–330 | 251–303 |
| 2 | 190–215 | 174–216 | 192–210 | 174–204 |
| 3 | 182–213 | 204–216 | 176–226 | 194–251 |

No run had a bad slot. Catching up does not raise live lag, but neither does it without the pace: the
stores' low-priority lane is enough when the network is loopback and there are spare cores. The pace
stays because nothing else keeps a real-size backlog from filling a packager's network link, which
one machine cannot show. That case is not measured.
