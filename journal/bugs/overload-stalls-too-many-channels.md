# As an overload begins, more channels stall than must (open)

**Found by** a model, in [the work on overload](../congestion-collapse.md). In a unit test, a store has time for 600 of 900 channels of one priority. Only 272 stay on air at first.

**Cause.** Equal channels take turns until they are too late for viewers, so that a brief overload stalls none. In a lasting one they all reach that point together. So it is in the highest priority too, if that alone is more than fits.
Priorities are applied by Lockstep's encoder, so an outside encoder is not held back at all.

**Not built.** Stalling some channels before the rest are nearly late. The encoder would have to tell a lasting overload from a brief one. No fix has been tried.

**Test.** `TestAsAnOverloadBeginsMostOfTheChannelsThatFitStayOnAir` is marked. It fails all the same if under a third of those that fit stay on air. It has no outside encoder.
