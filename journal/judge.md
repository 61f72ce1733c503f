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

We excused too much once. With two sites' input 5 s late for 6 s, the judge blamed two gaps just after the delay ended. Their
frames had come on time, but interleaved with the late ones, which looks like a run of wild timestamps, so we called them
doubtful. That was wrong: the encoder could keep such frames, and now does. The excuse was removed in review, and the strict
judge then found a second bug of the same kind.

One excuse stayed. Two sites whose input was 5 s late listed a slot after 6.1 s. Their deadlines follow their input, and no
bound can hold for every delay, so a site is healthy only with input at most one segment late. The scenario now also holds two
sites at exactly that limit.

The first counts were wrong too: one MPD counted once for each of its six tracks, and overstated the requests a second.

## Excuses that the promises do not give

A review found five, and reading the code against the design found four more. What remains is listed in
[docs/drills.md](../docs/drills.md), and `TestWhereEachExcuseEnds` has a case on either side of most of them.

| It excused | Now |
|---|---|
| Any throttled link. A drill with links of the reference capacity owed promise 5 for none of its length. | Only below twice the published bitrate. The reference is 2.5, but a limit of exactly that would call 1,000 Mbit/s for 25 channels unhealthy, by 0.2%. |
| A site's whole slot for one frame that was 50 ms late | Only frames that are overtaken by over 100 ms, or are over half a segment late |
| A store that did not answer, as a holder, if it had been up at any time | Only if it is out of order when asked |
| Every loss on a channel, once its clock had gone back | Only within the stretch that was repeated |
| Every 503 for a manifest | Only where promise 5 is not owed |
| Every 503 for a viewer's segment | Only outside the live window, or in a storm |
| A gap, if its site was away for any moment before it was listed | By the design's table: a live slot unless the site was back for 1.5 s; an older one only if it was witnessed |
| A store that was down for longer than a live window | Two minutes |
| A full or failing disk, as if its encoder had kept nothing | The same two minutes |

The 1.5 s is a choice. A store that lives 1.8 s at a time must lend its copies, and a moment's life cannot be asked to. With a gap
listed 3 s after its end, the judge catches only the phases in which such a life falls wholly within those 3 s, so the test of
that scenario also asks for no gap at all.

## Does it catch things?

`internal/verify/judge` spoils a healthy record in 35 ways, and each must give its own kind and no other. That leaves the observer
untested, so `test/drills` also puts tampering proxies in front of a real cluster: flat lengths, cut-off segments, a flipped
bit, false gaps, a stuck region, a stale cache, stores with nothing on disk.
