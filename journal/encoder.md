# The stand-in encoder

The stand-in has two jobs that pull apart. It has to behave as the design says a real encoder should,
since every drill's verdict passes through it. It also has to be cheap enough that three of them at
400 channels leave the machine to the stores. Figures here are from a shared 32-vCPU AMD EPYC machine
with other work running, against a store that discards what it gets and answers after 20 ms.

## It holds tokens, not media

A site makes 1.6 GB of media a slot at real size. Keeping the live window for resending would take
16 GB. Every byte is a pure function of the frames' tokens, so the encoder keeps those (4 bytes a
frame, about 7 MB for the same window) and makes the bytes as it writes them, again on each retry.
That also took the work out of the core's lock: the core hands out a slice of tokens, and the upload's
goroutine does the rest. Making one channel's slot costs 0.15 ms at scale 0.05 and 0.20 ms at real
size (`BenchmarkChannelSlot`), so the frames' headers cost more than the padding does.

A real encoder cannot do this, so the stand-in's memory says nothing about one. It now keeps three minutes: see [courier.md](courier.md).

## When a slot is closed short

Closing early lets the site fetch a peer's copy sooner. Closing wrongly is worse: three short copies
make a gap at once, and nothing takes it back.

| Rule | Trouble |
|---|---|
| At the next slot's first frame | 20 ms of jitter reorders frames 17 ms apart, so healthy slots would be cut. |
| A timer: 100 ms after the slot's end by the source's clock | All three sites share one source. If it stalls for 150 ms and catches up, all three close short, and a slot that lost nothing is a gap. |
| **When later frames are 100 ms past the first hole, and the slot has ended** | A slot whose tail is followed by silence stays open for longer. |

The timer was the first plan; the stall ruled it out before it was built
(`TestAStalledSourceLosesNothing`). Being overtaken is evidence of loss and silence is not. Silence
closes a slot only after a whole segment, when its frames would no longer be credible. A hole in the
middle of a slot costs no wait at all, since it has long been passed when the last frame comes.

A fixed 100 ms would cut nearly every slot on a path with 400 ms of jitter, so the wait is twice the
worst recent reordering if that is more (`TestPatienceGrowsWithJitter`). And since the tokens are still
there, a short copy that a late frame completes is simply sent again.

A hole is often known long before the slot ends, and the store could be told then. It is not: leases
rest on no slot being decided before its end.

## Frames that are not yet believed

The clock forgets a run of far-off timestamps whenever a credible frame arrives. Dropping the run's
frames with it loses good input in one case: a path that is 3 s slow for a while and then recovers.
For 3 s the late frames, which the clock now follows, interleave with punctual ones, which look wild.
So doubted frames are held for four segments, and when the clock jumps, those whose offset from the
monotonic clock agrees with the new one are taken (`TestAPathThatIsSlowForAWhileLosesNothing`). Taking
every held frame would let a stray one put its token in a good slot.

Pausing a real encoder process for 3.5 s showed a second case. The frames had waited in its socket, but
the oldest were over a segment behind, and a burst takes no time, so no run bore them out and two slots
were short. An old frame that directly follows its stream's newest is now used, and moves no clock
(`TestAPausedEncoderUsesTheFramesThatWaited`).

After a jump backwards the encoder sends the repeated slots again. It would be cheaper to ignore them
as duplicates, but the store's clock is driven by uploads alone: it would run on and expire slots that
the source has yet to reach.

What it cannot tell: a wrong timestamp less than a segment off is credible. The first frame to claim
a place keeps it.

## One request for each segment, on pooled connections

| Option | For | Against |
|---|---|---|
| One endless request for each track, as ffmpeg does | Fewest system calls | No answer for each segment, so the encoder cannot know what to resend. A short copy is closed only by the next slot's bytes. |
| HTTP/2 | One connection | Every channel's burst goes through one goroutine at each end, and one TLS stream carries about 1.85 GB/s. |
| A small pool of connections | Few descriptors | An answer waits for a disk sync. 2,400 segments over 256 connections at 10 ms each add 90 ms of lag. |
| **A pool that grows to the burst** | No queue at the slot's end | Up to a connection for each track, and a storm of handshakes after a restart |

Only the last was built; the others fell to the arithmetic beside them. Handshakes are limited to 16
at a time, and an upload that waits for one takes any connection that falls free first.

The request is written by hand (about 100 lines) and the answer is read by `net/http`. `http.Transport` keeps
two goroutines for each connection and writes the head, each TLS record and the last chunk separately.
Here an idle connection has no goroutine, and a small segment with its head is one system call. The
price is that a refusal in mid-stream is noticed only at the next failed write or the slot's end.

| Load on one site | Encoder's cores, start-up included |
|---|---|
| 400 channels at scale 0.05 | 0.63 (0.46 once running) |
| 400 channels at real size, 6.4 Gbit/s | 1.34 |
| 4,000 channels at scale 0.005, four encoders | 3.4 in all |

The profile at 400 channels is flat: a third in the kernel, 19% sorting frames, 11% making pictures.

## Retries

Every refusal is retried, 400 included, as the ingest specification allows: a store answers 400 to an
upload that stalled, which a second try cures. A track has one retry under way at a time and backs off
to one a segment, so a store with a full disk sees at most twice its usual load. A store that is away
gets ten init segments a second as probes, and nothing else. When it returns, live segments go first
and old ones 32 at a time.

The first version let a broken stream start again as a stream. That held the track's one retry for the
rest of the slot, in front of the previous slot's finished segment, which is the one with a deadline.
A slot whose stream breaks now goes whole at its end.
