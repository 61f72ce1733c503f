# A copy with two encoders' frames was published, though its sequence numbers showed it

**Found by** a model, as the part of [a wider bug](chunks-of-either-encoder.md) that the requests give a way to mend.

**How it showed.** An encoder stalls within a slot, and its replacement starts the slot again, with the same host, `User-Agent` and init segment. The first one's late chunks finish the new copy, which is published.

**Cause.** The store did not look at `mfhd` sequence numbers, since encoders disagree on their meaning.

**Fix.** A finished copy is refused, and the slot is short at that site, on two signs together:

- Its count leaps, up or down, by more than a segment has milliseconds, at a chunk that repeats none of its frames.
- It lands just after the opening number of a copy of that slot with other bytes, by less than the slot has frames.

Numbers never make the store take a chunk, which is how [an earlier use of them](waiting-chunks-mixed-or-lost.md) mixed frames. Remnants of version 6 hold the numbers, so a restart forgets none.

It was compared with the code before it in 80,208 runs of the test rig for each distance between the counts, with the orders of requests of that entry. Before, 32,268 of them mixed frames.

| The dead encoder's count, from its replacement's | Worse | Mixed to gap | Mixed to whole | Still mixed |
|---|---|---|---|---|
| -1, 0, 8 or 700 | 0 | 0 | 0 | 32,268 |
| 70,000 or -70,000 | 0 | 9,300 | 122 | 22,846 |

Of the 4,574 mixed runs with two encoders whose second request was the replacement's first chunk, none is left at the far distances.

**What failed.** A first form counted only chunks that added frames. It refused the whole slot of a replacement that began its count anew in mid-slot and repeated a chunk.

**Cost.** A mixed slot becomes a gap unless another site has it. One encoder's copy is refused if its own count makes such a leap and happens to land there, in the very slot in which it replaced another.
A model-run test found that a right copy is also refused if the dead encoder's late chunk has the same bytes as its replacement's.
An older release ignores remnants of version 6, so a store that is taken back to one loses its copies of the slots that were unfinished.

**Tests.** `TestAChunkThatMayBeEitherEncodersIsToldApartOrRefused` fails without the fix. `TestAChunkThatMayBeEitherEncodersIsToldApartOrRefused` has ten ways of counting.
On real processes, with counts 70,000 apart, both such slots were gaps, and both were mixed in `794e05a`. With counts 700 apart the slot is still mixed.
