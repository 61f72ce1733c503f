# An output that splits could be later than promise 5 allows

**Found by** the model that built these outputs, from their design. Nothing was lost or changed, and other outputs were on time.

**The MPD, after an outage of two sites.** It read rows back to the last five-minute mark, to tell where its first Period starts. Slots before the live window are decided last, and one that only an absent site can have waits for `wait_for_site`.

**HLS, at a splice.** A slot with a cut was listed with the next, since its tail could join that only under the same map. If the next was a gap while a site was silent, the first was listed 3.4 segments after its end.

**Fix.** The MPD now starts a Period wherever the live window's bookmark does, and reads back no further. A break reads back to its start, or to where publishing last resumed.
The rule that held a slot back is deleted: the next slot is made to suit the tail. [Cutting at splices](../cutting-at-splices.md#listing-a-cut-at-once) has the options.

**Test.** `TestASplitOutputNeedsNoSlotBeforeTheLiveWindow` and `TestASlotWithASpliceIsListedAtOnceAndItsTailSurvivesAGap`.
