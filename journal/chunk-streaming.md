# Streaming chunks against uploading whole segments

Every channel ends its slot at the same instant. If segments are uploaded whole, all of a slot's bytes
cross TLS and reach the disk after that instant, and all of that time is publish lag. Streaming moves
most of the work into the slot, at the price of more writes and a connection held for each track.

**Chosen: stream, in parts of 32 KiB or more.** At real size that cut median lag from 647 to 139 ms.
A segment smaller than a part goes whole, so there is one code path and one number.

## Method

`experiments/chunk-streaming` runs a new cluster for each setting, in random order, and `lockstep check`
judges it. `--min-part 0` is the loser: whole segments.

```sh
go build -o lockstep ./cmd/lockstep
go run ./experiments/chunk-streaming --lockstep ./lockstep --for 13s --channels 200 --bitrate-scale 1
go run ./experiments/chunk-streaming --lockstep ./lockstep --for 13s --channels 400 --bitrate-scale 0.05 --min-part 0,8,32
```

One quiet 32-vCPU AMD EPYC machine holds all three sites, on one virtual disk, and one region. Input
delays are the reference load's. No site is down and the links have no delay, so lag's floor is the
second site's input, about 100 ms. The watch starts at the first published slot and covers six or seven
bursts, so p99.9 is in effect the worst burst. No run had a bad slot.

## Results

Commit `bd71ec5`. Each cell is the median (range) of three runs. Cores are for one site, start-up included.

| Load | Upload | Median lag, ms | p99.9, ms | Encoder cores | Store cores |
|---|---|---|---|---|---|
| 200 channels, real size | whole | 647 (627–703) | 3,602 (3,185–3,638) | 0.73 (0.70–0.78) | 1.06 (1.04–1.11) |
| | 32 KiB | 139 (127–148) | 1,830 (203–2,228) | 0.73 (0.68–0.86) | 1.12 (1.05–1.51) |
| 400 channels, scale 0.05 | whole | 157 (147–173) | 296 (281–312) | 0.50 (0.46–0.55) | 0.70 (0.68–0.77) |
| | 32 KiB | 138 (138–148) | 227 (210–229) | 0.52 (0.49–0.55) | 0.75 (0.69–0.76) |
| | 8 KiB | 125 (123–127) | 208 (150–231) | 0.62 (0.60–0.65) | 0.98 (0.96–1.03) |

At real size, streaming costs no processor time that three runs can show: the bytes dominate either
way. At scale 0.05, parts of 8 KiB buy another 13 ms of median for 30% more store time, and their p99.9
overlaps that of 32 KiB. At real size the two differ only on the three smallest tracks, since a 200 ms
chunk of any other is over 32 KiB. So 32 KiB stays.

**The tail at 200 real-size channels is a miss either way.** Two of three streaming runs had a burst
that took about 2 s. The cause was not isolated. Three stores wrote 1.2 GB/s to one virtual disk,
half as much again as one site does at the full load, and the watch includes the cluster's first slots.
At 100 channels no run had such a burst.

## The first run said the opposite

Commit `a96ce7c`, watched for 16 s:

| Load | Upload | Median lag, ms | p99.9, ms |
|---|---|---|---|
| 100 channels, real size | whole | 318 (314–347) | 421 (356–427) |
| | 32 KiB | 107 (107–110) | 136 (133–145) |
| 400 channels, scale 0.05 | whole | 166 (155–168) | 257 (255–334) |
| | 32 KiB | **566** (563–570) | 786 (786–790) |

Streaming small segments was 400 ms worse, in every run. The first guess was the store's staging of
pieces, and reading that code found nothing. The figure was too steady for a queue. A store's clock
then followed the first fragment of whatever arrived, and at this scale a part holds 0.6 s or more of
frames. Its first fragment set the clock back by that much, the store granted a lease by that clock,
and the lease held the next vote. Drills met the same fault with whole segments on a small cluster, and
`timeline.Clock.Hold` is the fix. The second run is after it, though other changes to the store lie
between the two commits as well.

Had the run covered real size alone, where every chunk is sent as it is made, it would have shown
nothing wrong.
