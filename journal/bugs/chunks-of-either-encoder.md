# A chunk that may be a dead encoder's or its replacement's can cost the slot, or be joined to the wrong copy

**Found by** a model, in listing what [the fix for a dead encoder's late chunk](dead-encoders-chunk-joined.md) leaves. The first two cases below were also run on real processes.

**How it shows.** An encoder dies or stalls within a slot, and its replacement starts the slot again. Both have the same host, `User-Agent` and init segment. Every request gets 200.
Each request has its own connection, unless the case says otherwise. The two encoders' sequence numbers are constant, or less than a segment's milliseconds apart: 2,000 for 2 s.

| Then | That site's copy |
|---|---|
| The dead encoder's last chunk comes late and in its turn, and so does the replacement's version of it | None |
| Two late chunks of the dead encoder finish the slot, even if the replacement keeps one connection | Has frames of both |
| A late chunk comes in its turn, and the replacement's own version is lost or comes after the slot's last | Has frames of both |
| A late chunk finishes the slot, and the dead encoder's chunk before it never came | Has frames of both |
| The dead encoder's last chunk comes late, and the replacement's own has overtaken an earlier one | Has frames of both |
| A late chunk finishes the slot on the connection that opened the replacement's copy, behind a proxy | Has frames of both |

**Cause.** Each case has a twin, in which the store gets the same requests at the same times and the doubtful chunk is the other encoder's. Only the samples' bytes differ, and perhaps the fragments' sequence numbers.
A rule that refuses the chunk in one loses a whole, confirmed slot in the other.

**What failed.** Waiting for a second version, and going by sequence numbers. Each mended many orders of requests and made others worse, so [both were undone](waiting-chunks-mixed-or-lost.md).

**Mended in part.** Where the counts are further apart, [the mixed copy is refused](mixed-copy-with-far-counts.md). A smaller leap may be one encoder's, whose count skips or is shared between tracks. A count that moves by more than one for each frame is not recognised either.

**Also not mended.** A replacement's chunk that overtakes its first one, or that follows with no new start of the slot, may join the dead encoder's copy, whatever the numbers.

**Not built.** A decoder in the store. Frames of two encoders may also decode without an error.

**Closed by** [runs](../runs.md). Two named runs' frames join only at a sync sample, and the slot is whole if either run sent all of it.

**The limit that stays.** Uploads that name no run, or give two runs one name, still have the twins above. A copy that crosses connections is [now short](mixed-copy-airs-if-alone.md). The one behind a proxy has a flaw, so it is published only if no other site has a better,
and the answer says so. A mix has no flaw if it all comes over one connection and no frame comes in two versions: that is byte for byte what one encoder may send.

**A second reading,** made by a model that did not write the proof. The limit holds: each row has its twin, and a name that two runs share adds no fact.
The last sentence above is too narrow. Under a shared name, a mix in which no frame comes twice has no flaw over any connections, since that too is what one run may send.
On real processes, with a shared name and a dead encoder's late chunk, no mixed segment was published. Those slots were gaps with one site fed, and another site's with two.

**Tests.** `TestAChunkThatMayBeEitherEncodersIsToldApartOrRefused`.

**Since then** such chunks are [refused](../refusing-at-ingest.md), and the rules above are deleted. Only two encoders under one name can still be mixed, if no frame comes from both. The test is `TestAChunkThatMayBeEitherEncodersIsToldApartOrRefused`.
