# Friday night

## The question for separate machines

On one machine of 32 cores, `friday-night-small.yaml` kept every promise with 1,500 channels, and its p99.9 was 2.7 s. With 3,000 no core was idle, and live stopped before the first fault.
All 57 processes end their slots at the same instant on the same cores, so one machine cannot say how much of that lag is the product's own. It cannot carry real-size channels beside them either.

1. With a sixth of the target on a sixth of the machines: do the source, the observers and an S3 server keep up over a network, what does a node cost, and which slots are slow when no node shares its cores?
2. With the whole target: does anything grow with the size of the cluster, such as the control log's fan-out, the links among a region's packagers, or the share of machines that are slow?

Lags below are in ms, as median / p99.9 / worst.

## Smaller runs

| Channels; machines | Result | What it taught |
|---|---|---|
| 1,668; 27 | Live fell minutes behind | Our mistake. A mix's shares are counts, so all 400 real-size channels ran on a sixth of the machines. |
| 1,668, of which 66 at real size; 27 | 331 bad slots. 1,215 / 7,214 / 9,878 with the site silent | 417 channels are too many for a store's 4 cores once it has taken a third of a dead one's. SeaweedFS took nearly twice the packagers' time, so later runs had a mock. |
| 2,000; 47 | No bad slot. 238 / 937 / 1,755 | **The round trips and the silent site were not applied,** by our mistake. It showed only that the rig works with 250 channels a store. |
| 3,000; one, after [the collapse was mended](congestion-collapse.md) | 295,092 bad slots, 39 of them avoidable gaps. 6,044 / 164,776 / 193,694 | It published for longer than before, and all but stopped after the faults. The product took 19 cores and the rig 9. |

Profiles of the second run had 8% of each node in changes of plan, since every change copied and placed all of its channels again. `config.Builder` now shares those that are unchanged.
`BenchmarkChangeOfPlan` takes 1.0 ms with that and 13 without. Its gain in a cluster was not measured alone.

## The whole target

[The earlier figures](earlier-figures.md#friday-night) have them. There were 20 groups, each with two stores at a site.

**Run 1,** seed 2569818102, had no silent site, because we missed the moment. Each site's first store was its control member, and its machine was about 80% busy, against 30 to 50% for the rest.
Stores with about as many channels as those went unanswered for 3 s at a time. Some creations reached the log too late for their start and were refused.
The judge still expects such channels, which we think explains most of the bad slots. We did not count that. All channels had gaps from 4 to 8 s, and the judge found none of them avoidable.

**Run 2,** seed 1968797340, had the members on machines of their own. They took 0.3 to 0.6 cores each, and no call failed. Two things went wrong, and **neither is traced or has a test.**

- All but a few of its 135,092 gaps came in bursts between 4 and 50 s, before any store was lost. The source's own record excuses 99,391. The judge blames 19,101, since by that record a site had every frame.
  It takes a frame that was sent for one that arrived, and we did not read the counts of dropped packets. So these may be the rig's, or the product's.
- With the site silent, channels of one group stalled for up to 44 s. Their stores logged fetches that got no bytes for 1 s. Several machines were losing a third of their time.

The mock's objects filled some packagers' disks near the end of both runs.

**Run 3,** seed 3833145853, gave no verdict. Six machines with full disks kept the files of the run before, starting took 90 s, and the first observer never finished its record.

So the answer to the second question is yes. A member's work grows with the cluster, and with a site out, one slow pair of stores still breaks promise 5.

## An attempt to trace run 2's gaps

Nearly all came while the source was behind, and its record dates a batch of frames before they leave. Our guess was that a starved source makes the judge blame gaps that it caused itself.
So we held the source of 150 channels to between 0.004 and 0.021 cores, where it wants 0.04, in a network namespace with its own counts of packets. Six runs were on `006ef896`, and two on `6f9c7a0b`.

**The guess was not borne out.** Seven of the runs had gaps, 46,735 in all. The judge blamed none, and the kernel dropped no datagram. Nor was any blamed when single sends were held for 2.5 s.
In the six newer runs, gaps were listed up to 11 s after their end by the wall clock. In the one whose logs we read, the encoders had taken frames that came 7 s late for a jump of the source.
Packets lost between machines remain a guess that one machine cannot test, and the 19,101 gaps remain untraced.
