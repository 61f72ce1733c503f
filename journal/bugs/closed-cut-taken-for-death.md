# Encoders that were cut off by closing their connections lost the outage, though they still had it

**Found by** a model, in [the fix for cuts that hold their bytes](cut-off-encoders-given-up.md). On real processes, proxies closed and refused all three encoders' connections for 30 s. 13 of 15 slots were gaps on each of two channels.

**How it shows.** It takes the cut at every site that has the media. The slots are gaps at their deadlines, and the encoders' resends come too late.
So it is wherever a store has seen no open connection fall silent:

- The cut begins while the store is down, or in its last second. With all stores down for 60 s and the links back 6 s after them, a model-run record of clients' requests found 13 gaps in 33 slots. [A restart later in a cut](restart-forgets-cut-off-encoder.md) is fixed.
- The store loses its disk during the cut.
- The encoder makes no statements, or had no channel at that store before the cut.

If two sites' encoders are dead and only the third is cut off, those two sites are a healthy pair, and time wins: 27 gaps in a cut of 60 s.

**Cause.** A store sees the same when its encoder is killed: a connection that ends, and then nothing. Promise 5 wants a dead encoder's slots listed within three segments, and a gap is final.
Until the link is back, no message can tell the two apart. So no rule keeps both that promise and this media.
The same holds for a store that starts and hears nothing: its disk and its messages are the same whether the encoder was killed or cut off while it was down.

**What was built.** A store that takes no close for a death. The same cut left no gap. But 30 s after all three encoders were killed, live was 16 slots behind, and not 3. It was dropped, since that breaks promise 5 on a plainer fault.

**Not built.** A farewell from an encoder that stops, which a killed one cannot send. A record on disk of every open connection, and not only the silent ones: after a power cut that the encoders do not survive, it would hold every gap back for their `keep`.

**Fix.** When Lockstep's encoder hangs up, its store sends the name of its run to the encoder's UDP `address` every 100 ms. While that run answers, it is waited for as one that is cut off.
It is taken for dead when its host refuses a probe, or after 500 ms with no first answer. That is within the second of silence that any encoder has, so a dead one's gaps come no later.

**If probes are cut too,** or the store restarts during the cut, the store still sees a death. The media is not lost: the encoders' resends become [late copies](../late-copies.md), which the archives keep and `clip` uses.
The gap for viewers is a [limit](../../docs/promises.md#limits). Outside encoders answer no probe, but can [state that they keep their slots](outside-encoder-taken-for-dead.md).

**Why the gap stays.** Take two runs with three healthy sites. At one instant all three encoders' connections are closed, in the first run because the encoders are killed, and in the second by proxies.

1. Until the proxies let them through again, every store has had the same input in both runs. A run's name, a site's status and a declared format all come over those connections, so they add nothing.
2. In the first run, promises 4 and 5 require each slot to be listed as a gap within three segments of its end.
3. So it is in the second run too, if the cut lasts longer than that, and promise 3 makes that final.

**A second reading,** by a model that did not write the proof, finds that it holds, with two conditions.

- The cut must close every path to and from the encoders, their own `address` included.
- Step 2 needs a site with a dead encoder to count as healthy, as [the promises](../../docs/promises.md#what-healthy-means) say that it does.

A cut that begins while the store is down follows by the same steps. The media is saved only if an encoder resends it within its `keep`.

**Since replaced** by [one key for silence](../silent-encoders.md), under which no store reads an encoder's connections.

**Tests now.** `TestEncodersWhoseConnectionsAreClosedLeaveNoGapIfTheChannelWaits`, `TestSilentEncodersLeaveLateCopies`, `TestACutByClosedConnectionsIsKeptAsLateCopies` and `TestGapsThatTimeWonAreWholeInClips`.
