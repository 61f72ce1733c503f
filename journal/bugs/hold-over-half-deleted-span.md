# A hold over a half-deleted span raised an alarm that no repair cleared

**Found by** a model's reading of retention, and shown with an injected error, not on real processes. Nothing was lost that retention was not to delete.

**How it showed.** One region deletes a span's first track and fails on the second. The other region deletes all of it. A hold then covers the span before a retry succeeds.
Both regions reported a hole, and `archive verify` a held object that was missing. `archive repair` could not mend it, and the span was still listed.

**Cause.** A span's index went last, and an index inside a hold is taken as proof that its objects were kept. Nothing recorded that deleting had begun.

**Fix.** Retention marks the span as emptied, deletes its index, then its objects, and takes the mark off. So no index outlasts an object, and no other region hears of what is left.
Under a hold, the region tries to make the span whole from its own objects or another region, and takes the mark off if it does. If not, its own mark excuses a span that has no index.

**Not chosen.** Excusing any span below the mark of expiry that lacks some tracks would hide a real loss of what is held, and finishing its deletion would worsen one.

**Cost.** One more PUT and DELETE for each span that is deleted, and one more listing for each pass of retention and each look at a hold.
A span that an earlier release left half deleted has no mark: shorten the hold to leave it out, and run `archive confirm --retention`.

**Since then.** [The catalog](../archive-catalog.md) has replaced the notes and marks named here, and the tests show the same fault under it.

**Test.** `TestAHoldOverASpanThatWasHalfDeletedFindsNothingBroken`, `TestAHoldRegainsAHalfDeletedSpanThatCanBeMadeWholeAndMissesItIfItIsLost`.
