# On a busy machine, drills began with a gap, and their tests took it for a fault's

**Found by** `TestScenarios`. In one run six scenarios failed, each with no bad slot and with 24 or 48 gaps, which is one or two slots of every track.

**Cause.** A drill writes its channels' start into the cluster file, 4 to 6 s ahead. The source and the encoders wait for the control log's first plan, which usually takes half of that.
In one kept run the channels started at 52.0 s, the source at 52.9 s and the last encoder at 54.1 s. Nobody had sent the first slot, so it was rightly a gap.
The watch then found it in the live window. The judge does not rule on it, but counts it, and the tests demand no gaps at all. Those that demand some could pass on these alone.

**Wrong guess.** That the cheaper rig had made it so. In a pair of runs side by side, its source was running 1.7 s before the start, and that of `6de71d87` 2.2 s. A node's start-up before it reads its file takes about 78 ms of processor time in both.

**Fix.** The drill reads from its nodes' logs when the last of the source and the encoders began to run. The judge counts the gaps of slots that started before then as `opening_gaps`, and all others as `gaps`.
So a cluster that begins with a gap though they ran in time still fails the tests that demand none, and opening gaps satisfy no test that demands some. No verdict changes: a gap that was avoidable still is.
`TestLargeHostsGrowOnAirAndOneDies` goes by the same moment. The test of shards, whose cluster is not a drill's, demands a gap that was listed while they watched.
`TestAnArchivedChannelIsServedAsBefore` fixed its channel's end before any node ran, so on busy cores all of it could be gaps. It now sets the end once the channel is on air.

**Cost.** That test is longer by its cluster's start. The gap itself is right, and is still there.

**Tests.** `TestAGapOpensAChannelOnlyIfItsSlotStartedUnfed` and `TestAClusterIsFedOnceItsLastEncoderHasBegun`. Of four drills that shared three cores, three had 6 to 24 opening gaps, and none had another. All four were starved later on, and failed for lateness.

**Taken back.** For a while the drill made its cluster anew, with a later start, if a live window had a gap before the first fault. That would also have passed a product that begins with a gap now and then.

**What failed.** Waiting until the gaps had left the live window. Viewers who rewind still found them, in nine runs of ten.

## The avoidable gaps of the same day

Four runs had them, with 165 to 390 threads waiting for 32 cores. In each, a store with the only copy was restarted. The judge counts a store as working from the moment that the drill starts its process.
That usually takes under 0.2 s to listen, and no timer is on that path.

| Run | One slot, by the nodes' logs |
|---|---|
| `restarting-holder`, 96 gaps | The slot ended at 6.0 s. The store was killed at 3.0 s, and its next three processes, with 1.8 s to live each, died before they had started. It was first back at 14.1 s. |
| `restarting-holder`, 1 gap | The slot ended at 14.0 s, and the kill broke off one track's fetch at 14.4 s. The next process took 1.3 s to start, and was killed half a second later, with no sign of a link. The store was back at 19.3 s. |
| `restarting-holder`, 24 gaps | The slot ended at 6.0 s, just after a kill. The next process took 1.5 s to start, and was killed 0.6 s later. The gap was listed at 9.9 s, before the one after it had started. |
| `restart-and-cut.yaml`, 24 gaps | The slot ended at 12.0 s. The store took 1.2 s to start, and listened from 15.4 s. The gap was listed at 17.4 s, in a run whose other slots took up to 3.9 s. |

In none did the store run for more than 0.6 s between the slot's end and 1.5 segments later. The logs do not show whether its encoder had resent the slot in that time. The judge is not changed: if it waited for a store's own word, it would excuse a product that starts slowly.
That is [still open](slow-start-spends-the-margin.md).

`only-copy-away` failed once on that machine, with 360 late slots. Live was back 6.3 s after the drill had started two stores, where 4.3 s is usual and 5 s is the limit. Most of the usual time is `Comeback`.
The stores took 1.2 s to start. Delaying their start by as much, on purpose, gave the same verdict and 5.4 s, and delaying the encoders changed nothing. The other 0.9 s [takes both together](slow-start-spends-the-margin.md).
