# A chunk that may be a dead encoder's or its replacement's can cost the slot, or be joined to the wrong copy (open)

**Found by** a model, in listing what [the fix for a dead encoder's late chunk](dead-encoders-chunk-joined.md) leaves. The first two cases below were also run on real processes.

**How it shows.** An encoder dies or stalls within a slot, and its replacement starts the slot again. Both have the same host, `User-Agent` and init segment. Every request gets 200.
Each request has its own connection, unless the case says otherwise.

| Then | That site's copy |
|---|---|
| The dead encoder's last chunk comes late and in its turn, and so does the replacement's version of it | None |
| Two late chunks of the dead encoder finish the slot, even if the replacement keeps one connection | Has frames of both |
| A late chunk comes in its turn, and the replacement's own version is lost or comes after the slot's last | Has frames of both |
| A late chunk finishes the slot, and the dead encoder's chunk before it never came | Has frames of both |
| The dead encoder's last chunk comes late, and the replacement's own has overtaken an earlier one | Has frames of both |
| A late chunk finishes the slot on the connection that opened the replacement's copy, behind a proxy | Has frames of both |

**Cause.** Each case has a twin, in which the store gets the same requests at the same times and the doubtful chunk is the other encoder's. Only the samples' bytes differ, and perhaps the fragments' sequence numbers, which the store does not use.
A rule that refuses the chunk in one loses a whole, confirmed slot in the other.

**What failed.** Waiting for a second version, and going by sequence numbers. Each mended many orders of requests and made others worse, so [both were undone](waiting-chunks-mixed-or-lost.md).

**Left to try.** Using sequence numbers only to refuse a finished copy that holds a chunk with the earlier encoder's count. That would give a gap in place of mixed frames where the counts are far apart, and would not help where they are alike.

**Not built.** A decoder in the store. Frames of two encoders may also decode without an error.

**What to do.** Give each run of an encoder its own `User-Agent`. With that, none of 3,778 runs of the test rig mixed frames once the replacement had started the slot again. A late chunk can still cost the slot.

**Test.** `TestChunksThatMayBeEitherEncodersAreToldApart` is marked.
