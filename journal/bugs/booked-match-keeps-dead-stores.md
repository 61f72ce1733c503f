# Booked matches kept dead or drained stores, and never went on air

**Found by** a model-run test of mending. Two of a group's stores died 14 s apart. The channel on air was mended both times, and a match booked for three minutes later listed nothing.
With no fault, 5 of 24 matches that were booked after two machines had been drained and stopped never aired.

**Cause.** Only two of a channel's voters can replace the third. Mending left a booking alone until two minutes before its start, in case its store came back, and so let a second one die first.
First voters were chosen by hash, whatever their state.

**Fix.** A failed store loses its bookings at once, after its channels on air. A new channel is assigned another store at any site where its own is drained or unwell, and another encoder where that is drained.
If two dead stores would remain, it is refused with 409. A booking whose two stores died together [needs an operator's word](rebooking-goes-back-to-a-dead-store.md).

**What failed.** The first version skipped channels that count as started. That includes one booked for two seconds later, which is what a call with no `start` does.

**Not built.** Giving a booking new first voters under the same start. Its old ones may only be cut off, and could then decide the same slots.

**Cost.** A store that is away for 10 s has all its bookings moved, at the site's pace of 100 a second.

**Tests.** `TestABookedMatchGetsAnotherStoreAtOnceAndAnotherEncoderAsItsStartNears`, which replaces a test that demanded the wait. `TestChannelsOnAirAreMendedBeforeBookings`, `TestAMatchIsNotBookedOnStoresThatAreDeadOrDrained`,
`TestAMatchThatWouldHaveTwoDeadStoresIsRefused` and `TestAMatchLeavesTwoStoresThatAnOperatorCallsDead`.
