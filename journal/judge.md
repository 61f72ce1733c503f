# Judging from outside

A figure counts only from a run with no bad slot, so every figure rests on the judge. It must not share a mistake with
the product, must not excuse too much, and must not add to the lag that it measures.

## Record first, judge afterwards

| Option | |
|---|---|
| Assert as answers arrive | A verdict needs things that come later: the source's account, the end of an outage, another machine's viewers. |
| Keep the record in memory | Our first version. Following 400 channels in four regions for an hour is 17 million answers, about 1 GB before the garbage collector's share. |
| Write it to disk by channel, and judge one channel at a time | Chosen. It also gave separate machines for nothing: `judge` opens several files. Lags go into a histogram of whole milliseconds, rounded up. |

An answer that repeats the newest one is only counted. It can neither be a step back nor time a slot. That is what lets
every viewer of a heavy load be judged, and not only a sample.

The judge has its own grid in `math/big` and its own parsers for HLS, DASH and MP4. They repeat the product's on purpose.
It takes only the cluster file's values, and which store owns which channel, from the product's code.

## Promise 3 for every viewer at once

Following single viewers tests only the hops that they happen to make. The judge instead sorts all answers by time: none
may be older than any that had arrived, from any region, before its request was sent. That covers every viewer who could
have existed. To make the worst case likely, the observer asks a second region the moment that the first lists a slot.

## Lag by the kernel's clock

All 9,600 followed playlists change within the same few milliseconds, and the observer needs much longer than that to
read them. So an answer's time is the socket's receive timestamp, not when a goroutine got to it. Observers on other
machines take their clock from the source, by the quickest of 16 round trips.

## What a fault excuses

The drill writes down which part was out of order, and the judge works out from that who was healthy. A scenario cannot
say "ignore this period". A product's own `/healthz` excuses nothing: any answer counts as reachable.

The judge was wrong once. With two sites' input 5 s late for 6 s, it blamed two gaps in slots just after the delay ended,
whose frames had come on time. But they came interleaved with the late ones, 5 s ahead of the encoder's clock, which is
exactly what a run of wild timestamps looks like, and another scenario demands that those be ignored. Frames that overtake
one that is over a segment late were excused for a while. That was the wrong side to change: the design says to keep a run's
frames, the encoder and store now do, and with the excuse taken out again seven runs blamed no gap. Its first counts were wrong too: one MPD counted once for each of its
six tracks, which turned 27,000 requests a second into 39,000.

## Does it catch things?

`internal/judge` spoils a healthy record in 35 ways, and each must give its own kind and no other. That leaves the observer
untested, so `test/drills` also puts tampering proxies in front of a real cluster: flat lengths, cut-off segments, a flipped
bit, false gaps, a stuck region, a stale cache, stores with nothing on disk.
