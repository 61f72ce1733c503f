# Under one event id, a return in a break's first second may be taken for the one before

**Found by** a model, in reading what [an earlier fix](next-break-lost.md) left.

**How it shows.** A break runs out with no return, and the next follows directly under the same id. A return in that one's first second does not end it. It does if the first break had its own return, or if the ids differ.

**Cause.** The first break's return, a little late, can be the same section at the same time. Sources do send that, and taking it for the second's loses a whole break.

**Why it is no limit.** A second reading, by another model, found that this holds only for a source that does not number its breaks. An `avail_num` or `segment_num` says which break a return is for, and Lockstep reads neither.

**Fix.** A cue's `avail_num` or `segment_num` is read. A return that has a break's number is that break's, and a cue with another number does not replace it. A source that numbers nothing is treated as before, since its two returns are the same bytes.

**Tests.** `TestAReturnThatNumbersItsBreakEndsItInItsFirstSecond` and `TestAnEventsNextBreakDoesNotReplaceOneWithAnotherNumber`.
