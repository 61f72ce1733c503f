# In HLS, a slot that joins the next had that one's `CUE` tag

**Found by** a model that read the audit's excuse for a split recording's outer entries, and compared the entries that it passes over. Two of 592 last entries in one run had the wrong tag. No picture is lost, and other outputs and MPDs are not affected.

**How it shows.** A break starts, and the next slot has another key or format, so it [joins the slot after it](splice-shares-a-segment.md).

- A recording that ends with that slot has `CUE-IN` before it, though the break goes on. An inserter would take those 2 s for programme.
- In every other playlist, that segment's `ElapsedTime` is one segment too high: 2.742 for a segment that began 0.75 s into its break.

**Cause.** `openingMarkers` takes segment n to start with slot n, or with the tail of the slot before. Here it starts with the whole of the slot before. In the recording, slot n is not known, which reads as no break.

**Fix.** Such a segment's tag counts from its own start, and a recording that ends with it leaves the break running. A splice within the segment is still marked before it, since HLS has no other place for the tag.
The audit cannot see either form: it passes over a recording's last entry, and does not hold a split output's `ElapsedTime` against the cue.

**Test.** `TestASlotThatJoinsTheNextHasTheTagsOfItsOwnStart`.
