# A silent source pauses live, if its outside encoders stay connected and say nothing

**Found by** a model-run test of [the fix for stalled encoders](delay-makes-gaps.md), which caused it. `1de96a6f` listed those slots as gaps within 4 s, and lost a stalled encoder's media. Playlists now trail by up to three minutes until the source is back.

**Cause.** An encoder with no input and one that has stalled both send no frames on an open connection. The first needs gaps within three segments. The second still has its segments, and a gap is final.

**Fixed wherever something tells them apart.**

- [The shipped script](script-stays-connected-in-silence.md) hangs up when its feed stops.
- With `?silence=lost` in its address, an encoder is never taken for stalled.

**Why the rest cannot be avoided.** Take two runs, in each of which every encoder has had an answer to its last upload, and keeps its connection.

1. In the first the source stops. In the second the encoders' processes are stopped for 10 s, and then send all that they missed.
2. For those 10 s every node gets the same bytes. Their kernels acknowledge alike, and a client need not read an idle connection, so closing it or writing to it shows nothing either.
3. In the first run, promise 5 needs a gap within 6 s. In the second, the promises say that publishing waits, and a gap is final.

**A second reading,** by a model that did not write the argument, finds that it holds for a client that does not read an idle connection. It also tried the one other fact that the sites have, which is where each encoder stopped.
A source stops at the same frame everywhere, but so do encoders that send whole segments and stall within one. No shorter wait is right either, since the stall may last as long as the encoder keeps its segments.
`status --channel` says what the slot waits for, and what to do.

**Tried, and undone.** Manifests or empty requests in a silence were taken to show that the encoder had no input. A model's review found that a starved encoder may send those too, and its segments would become gaps.

**Not built.** Closing an idle connection, and taking the client's own close for proof that it runs. An encoder that is only short of processors would answer too, as would a proxy, and its segments would be lost.

**Closed** by [one key for silence](../silent-encoders.md), which replaces all that is said above of connections and addresses. By default the gaps are listed within three segments.

**Test.** `TestASilentSourceBehindOutsideEncodersIsListedAsGapsOnTimeOrAfterTheWait`.
