# As an overload begins, more channels stall than must (open)

**Found by** a model, in [the work on overload](../congestion-collapse.md). In a unit test, a store has time for 600 of 900 channels of one priority. Only 272 stay on air at first.

**Cause.** Equal channels take turns until they are too late for viewers, so that a brief overload stalls none. In a lasting one they all reach that point together. So it is in the highest priority too, if that alone is more than fits.
Priorities are applied by Lockstep's encoder, so an outside encoder is not held back at all.

**Tried as a prototype, and not merged.** The encoder worked out the wait at the store from its unanswered uploads and the store's pace, and a segment yielded if it would be answered over two segments late.
So each channel that stalls shortens the queue for the next. That passed the marked test, but only because its clock moves a whole slot at a time. The figures are the fewest channels on air.

| | Now | Prototype |
|---|---|---|
| The marked test: time for 600 of 900 | 272 | 601 |
| The same, with a clock that moves by 100 ms | 328 | 356 |
| That, with an overload of only 10 s | 900 | 712 |
| The simulator's 48 channels, at 1.3 times the stores' limit | 45 | 38 |
| At 1.5 times | 14 | 15 |

A limit of 2.25 segments kept 478 in the second row, and still only 712 in the third. For its first 10 s a lasting overload is a brief one, so whatever stalls channels early enough for the first stalls them needlessly in the second.

**Test.** `TestAsAnOverloadBeginsMostOfTheChannelsThatFitStayOnAir` is marked. It fails all the same if under a third of those that fit stay on air. It has no outside encoder.
