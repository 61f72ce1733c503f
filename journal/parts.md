# Low-latency parts

## The problem

With 2 s segments the picture reached the screen 6.5 to 8.3 s after the source in HLS, and 10.2 s in DASH. Listing takes
0.1 to 0.3 s of that. The rest is the players' distance from live, which is counted in whatever unit is listed.

## Where parts become segments

| Option | Why or why not |
|---|---|
| Stream a segment's chunks before it is decided | It publishes bytes that one site has, and a length that may turn out false. |
| Decide parts, and have stores join them | A second kind of outcome, and no site need hold all four parts of a segment. |
| Decide parts, and have the archive join them | An index holds checksums and is made before any byte is fetched, and XXH3 does not compose. A gap would also discard saved parts. |
| **Decide parts, and join only in the origin** | Chosen. |

A channel with parts is a `config.Channel` with short slots. In the store that took about fifteen changed lines, each
deciding whether a length is geometry (the slot) or patience (the segment). The archive needed its span multiplied. The
origin makes two states from one View, one of parts and one of segments, and each request belongs to one. Holding,
freshness, gaps and the MPD of parts are then the code that was there. The price is four reads for a segment that is rewound.

A DASH Period's start must be the same in every region and window. The packager knows it only for the window's first part.
Rounding every break up to the next segment's start makes the one follow from the other.

The judge does the same as the origin: it judges the channel twice, and checks that a segment is exactly its parts.

## Init segments that differ

HLS settles a segment's init segment before its first part. When a site with other parameter sets takes over in mid-segment,
we could make the rest a gap, against promise 4, or put the parameter sets in the stream. Ingest could add them to every
part, but it promises to alter no sample. So the packager adds them, only from such a change to the segment's end, as a
function of the outcomes. Two ffmpegs, one with CABAC and one without, then decode across the change with no complaint.

We thought that was enough. hls.js and dash.js agreed, but Shaka stopped with a decoding error in three runs of four. A log of
its appends showed why: the drop had hit a segment's first part, which Shaka had fetched by its hint and appended under the old
init segment. A packager cannot mend that part without looking at the segment before, which a pause may have left undecided. So encoders
are asked to repeat their parameter sets, and the stand-in and the ffmpeg script do. The stored bytes are then the served ones, too.

A property test found one more case: a window that opens with a lost part has no init segment to name until a whole segment
comes, so its saved parts changed theirs. We first let the judge pass that, since such parts bring their own parameter sets. That was
wrong, as an independent check of the promises showed. A segment is now listed under the init segment of its first saved part.

## Players

| Setting | Source to screen |
|---|---|
| hls.js with catch-up | 1.6 s |
| Shaka with its defaults | 1.3 to 1.9 s |
| Shaka with `liveSync`, target 1.5 or 2 s | 2.7 to 3.3 s: it slowed down |
| dash.js, five parts back | 2.5 s, and it ran dry once in two runs, for 20 ms, at a late part that started a Period |
| dash.js, six parts back | 3.0 s, no wait. Chosen. |
| hls.js from MediaMTX | 1.3 s |

## The cache

The cache's periods make a packager hold an answer until it stays the newest to the period's end, up to 2 s. And nginx wakes
those who wait for another's answer every 500 ms, a third of the hold-back. We did not measure either with parts. Reloads by part
go past the cache. A cache that wakes its waiters at once could share them by URL.

## Cost: both targets were missed

`scenarios/northwind-parts.yaml` on one machine with 32 cores, one run each, with each site cut off in turn:

| | Stores, cores | Packagers, cores | Lag in ms: median, p99.9, worst |
|---|---|---|---|
| No parts | 3.4 | 2.5 | 310, 716, 794 |
| Parts of 1/2 s | 8.2 | 6.1 | 600, 22,147, 25,856 |
| Parts, with half the channels and viewers | 4.3 | 3.7 | 291, 794, 995 |

The aims were twice the processor time, and 500 ms. With parts the whole drill took about 21 cores, and waited 860 s in all for
the host's. It fell behind before the first fault, and 6,839 slots were late; none was lost or wrong. By the third site's loss
it had recovered to a median of 319 ms and a worst of 3.1 s. The packagers' figure includes viewers who reload four times as often.
At half the size nothing was late, and parts were listed about as soon as segments are, so the tail is not peculiar to parts.

A profile of 50 channels showed no hot spot. At this bitrate the cost is for each request: almost half of a store's time is in
`net/http` connections, and a quarter of a packager's is the scheduler's. [cost-of-a-part.md](cost-of-a-part.md) has what was done about that.
