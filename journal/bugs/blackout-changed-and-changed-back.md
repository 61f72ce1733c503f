# The programme could air in a blackout that was changed and changed back

**Found by** a model's reading of the code, and then by a property test.

**How it shows.** A blackout is set, then shortened or removed, and then set as before. Two stores have only the first plan. The API takes their word, and lists the blackout as `begun`.
They then hear of the second plan and not of the third, and end the blackout early.

**Cause.** A report named a blackout, and no edition of the plan. Also, a store that went from the first plan straight to the third saw no change, so it kept the first one's edition. A peer with the second then counted as better informed.

**Fix.** The log records the edition at which a channel's blackouts last changed, and ignores reports by any earlier one. A store takes that edition as news even if the blackouts are the same.
With each edition it waits again for the slots on which it had bound itself. The cost is that an edit of one blackout starts the confirmation of the channel's other pending ones again.

**Tests.** `TestAnySequenceOfChangesToABlackout`, `TestVotersWordFromBeforeABlackoutWasChangedAndChangedBackDoesNotCount`, `TestAStoreThatSkippedAPlanVouchesAnewThoughItsBlackoutsAreTheSame`.
The simulator now runs the log's own rules for reports. It had restated them, and left out later ends.
