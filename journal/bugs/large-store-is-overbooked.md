# A store with 32 cores was booked for 32,000 segments a second

**Found by** a model, in reading the code beside [the measured ceiling](../store-ceiling.md) of about 11,000.

**Fix.** Bookings count segments as well as cores and disk. A store takes new channels up to half of that ceiling, and a neighbour's up to three quarters.

**Test.** `TestALargeStoreIsBookedOnlyForWhatItsOneLockCanTake`.
