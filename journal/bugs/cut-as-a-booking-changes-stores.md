# Two stores that are cut off just as their booking goes to others can air it beside them (open)

**Found by** a model, which read what [the fix for rebookings](rebooking-goes-back-to-a-dead-store.md) leaves over. This form has not been seen on real processes.

**How it shows.** A booking gets a new `start` or ladder, or is deleted and made again, and its stores change with that. Two of its earlier stores and a packager are cut off before they hear of it, and stay so until it starts.
That packager's viewers get the earlier booking's outcomes, and all others get the new one's, under the same URLs. That breaks promises 2 and 3.

**Cause.** The API demands that two of the earlier stores answer, which is not that they have saved the change. The cut must fall between their answer and their hearing of it.

**A fix** would keep the new stores from voting until the log has two earlier stores' word that they have given the booking up. Refusing while they still list it would not do, since a call that changes a booking cannot be heard before it is made.

**Test.** `TestAMatchGoesToOtherStoresOnlyOnceItsOwnHaveGivenItUp`.
