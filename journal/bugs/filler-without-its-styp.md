# Filler can be published if its `styp` is lost or very late

**Found by** a model, in listing what [the fix for restarts and overtaking chunks](filler-forgotten-in-a-restart.md) leaves. The first case was also run on real processes.

**How it shows.** A filler segment has several slots, as on a channel with parts, and its chunks come in separate requests. A later slot is taken for programme if:

1. The chunk with the `styp` is lost, is missed in a restart, goes to the site's other store during a move, or comes over half a segment after that slot.
2. That chunk is overtaken at all, and the store has had no `styp` since it restarted within programme.
3. The encoder's segments are longer than the channel's, the store restarted within the only whole one so far, and the init segment has come again since.
4. The filler is longer than the encoder's segments of programme, and the store [misses some of it in a restart](kept-filler-drops-programme.md). Of a stream, it remembers only the segment's first fragment.

In the first case, programme that follows filler can be confirmed and dropped as filler too. After a restart, that takes filler which is shorter than the encoder's longest segment of programme.

**Cause.** Nothing in a later chunk says what it is. The first case has a twin in which the missing chunk begins programme. The fourth has such a twin too. In the others, the store does not know where the last segment of programme began.

**What was built.** A wait of half a segment, and a remnant of what the store knows of filler. A longer wait only moves the limit, and delays programme whose first chunk is lost.

**Not built.** Refusing every such chunk, which loses the twin's programme if its encoder sends nothing again. A synced file for every segment of programme, which would end the second case.

**Closed by** [runs](../runs.md). A named run's init segment does not interrupt its filler, which ends the third case. Its chunks wait for a `styp` after a restart too, which ends the second.
Its filler goes with it to the store that takes its slots.

**The limit that stays.** A `styp` that never comes, or comes over half a segment late, leaves the twins of the first and fourth cases: the missing chunk may begin filler or programme, and no later byte says which.
A slot that is taken for programme then has a flaw, so it is published only if no other site has a better copy, and the answer says so. The same holds for all four cases if no run is named.
A slot that is taken for filler is short at this site, and the answer says "filler".

**A second reading,** made by a model that did not write the proof. The limit holds for a `styp` that reaches neither store of the site in time: the twins differ only in the missing chunk, and the answer names the flaw or says "filler".
It does not cover a `styp` that went to the site's other store. That was [a bug of its own](filler-unknown-at-the-other-store.md).
Subtitles that may be filler were published with no flaw and no word in the answer. They now have both, by the rule for pictures: a slot has the flaw of the fragment that opened it.

**Tests.** `TestFillerIsKnownWhateverComesBefore`, `TestOnlyFramesWhoseStypIsMissingRankLast`, `TestProgrammeAfterFillerWaitsForItsStyp`, `TestSubtitlesThatMayBeFillerRankLast`, `TestFillerLastsIfTheStypThatEndsItNeverComes` and `TestARunsFillerGoesOnAtItsNewStore`.
