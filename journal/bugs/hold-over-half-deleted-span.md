# A hold over a half-deleted span raises an alarm that no repair clears (open)

**Found by** a model's reading of retention, and shown with an injected error, not on real processes. Nothing is lost that retention was not to delete.

**How it shows.** One region deletes a span's first track and fails on the second. The other region deletes all of it. A hold then covers the span before a retry succeeds.
Both regions report a hole, and `archive verify` a held object that is missing. `archive repair` cannot mend it. By the code, a crash within a span does the same, and a `start=` playlist lists the span.

**Cause.** A span's index goes last, and an index inside a hold is taken as proof that its objects were kept. Nothing records that deleting had begun.

**Fix.** None. By the code, shortening the hold to leave the span out, and `archive confirm --retention`, let retention finish.

**Not chosen.** These were reasoned, and not built. Excusing a span below the mark of expiry that lacks some tracks, or finishing its deletion, would hide or worsen a real loss of what is held.
Deleting the index first leaves tracks with no index, which a hold wants too. The missing fact is a mark for each span, written before its first delete: like that of
[an ended channel's last span](hold-over-expired-channel.md), it would have to be copied between regions, taken off when the span is regained, and done without on a full disk.

**Cost.** None.

**Test.** `TestAHoldOverASpanThatWasHalfDeletedFindsNothingBroken`
