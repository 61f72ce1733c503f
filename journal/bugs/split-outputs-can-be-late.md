# An output that splits can be later than promise 5 allows (open)

**Found by** the model that built these outputs, from their design. Nothing is lost or changed, and other outputs are on time.

**The MPD, after an outage of two sites.** It reads rows back to the last five-minute mark, to tell where its first Period starts. Slots before the live window are decided last, and one that only an absent site can have waits for `wait_for_site`.
The MPD waits with them, while the output's playlists are back with `live`'s. On a local cluster with two stores paused for 30 s, and no such slot, it was at most 1 s behind them in two runs.

The live window's bookmark could give that start, if these MPDs also began a Period at each paused slot. A break that runs across the outage would still need its first row.

**HLS, at a splice.** A slot with a cut is listed with the next, since its tail can join that only under the same map. If the next is a gap while a site is silent, the first is listed 3.4 segments after its end.
Listing it at once would need a way to serve its tail when the next slot has another map or is a gap. [Cutting at splices](../cutting-at-splices.md#numbering-in-hls) has the other ways of numbering.

**Test.** `TestASplitOutputNeedsNoSlotBeforeTheLiveWindow` and `TestASlotWithASpliceIsListedWithinThreeSegments` are marked.
