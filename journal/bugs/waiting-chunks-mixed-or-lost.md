# Waiting for a second version of a chunk mixed two encoders' frames, and lost slots that had been whole

**Found by** a model-run test of a fix for [a replacement's last chunk](replacements-last-chunk-distrusted.md), which had caused it. It was in no release.

**How it showed.** One site is fed, and a replacement encoder starts a slot again and sends all of it in order. Every request gets 200.

| Then | With that fix | In `794e05a` |
|---|---|---|
| The first encoder wakes, and sends the rest of the slot and the start of the next. The replacement keeps one connection, and its second request follows its first by 1.3 or 1.5 s | Frames of both, 4 of 4 | Whole |
| The first had sent one request of five. The slot is the channel's last, or input stops after it | Gap, 6 of 6 | Whole |
| The first had sent one request of five. Segments are 6 s, and the slot is all there 7.6 or 8.4 s after its end | Gap, 4 of 4 | Whole |

**Cause.** The fix parked every chunk that the dead encoder could still have sent, unless its connection or its sequence number showed whose it was. It took them half a segment later, if a later slot had begun.
The stalled encoder's own next slot counted for that. A last slot has no later one, and the other sites do not wait the extra half segment.
The fix had also added a later slot and a wait to `TestAChunkThatMayBeEitherEncodersIsToldApartOrRefused`, which hid the gaps.

**Fix.** It is undone wholly, with version 3 of remnants, and that test is as it was.

**What failed.** Keeping only the sequence numbers, and only where the two counts are a slot's frames apart. That harmed no order of two encoders' requests.
But a third run of the encoder, which joins in mid-slot and also counts from its start, then mixed frames where there had been a gap or a whole slot.

Each form was compared with `794e05a` in 320,832 runs of the test rig. They had every order of up to seven requests (five with a third encoder), for slots of two and three chunks, with four distances between the counts,
four ways to share connections, and pauses of 0 or 1.2 s. The smaller sets also had a restart of the store before each request.

| Form | Whole to gap | Whole to mixed | Gap to mixed | Better |
|---|---|---|---|---|
| Waiting and numbers | 764 | 606 | 6,444 | 31,138 |
| Numbers alone | 0 | 24 | 396 | 16,022 |
| Undone | 0 | 0 | 0 | 0 |

**Cost.** The orders that the fix had mended are as in `794e05a` again: [some lose the slot](replacements-last-chunk-distrusted.md), and [some mix frames](chunks-of-either-encoder.md).

**Tests.** `TestAChunkThatMayBeEitherEncodersIsToldApartOrRefused` and the restored test fail with that fix in place.
On real processes all three cases are whole again.
